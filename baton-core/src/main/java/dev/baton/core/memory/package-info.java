/** Containers without references, whose contents the garbage collector does not trace. */
@NullMarked
package dev.baton.core.memory;

import org.jspecify.annotations.NullMarked;
