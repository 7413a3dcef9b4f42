/** The input of the built-in {@code plan} task type, which servers validate and workers run. */
@NullMarked
package dev.baton.protocol.plan;

import org.jspecify.annotations.NullMarked;
