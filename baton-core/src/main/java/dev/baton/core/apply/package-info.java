/** The deterministic application of committed commands, in which every race is decided. */
@NullMarked
package dev.baton.core.apply;

import org.jspecify.annotations.NullMarked;
