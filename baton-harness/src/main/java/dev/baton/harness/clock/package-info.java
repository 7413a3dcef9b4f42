/** Shifts the wall clock of a child JVM at run time. */
@NullMarked
package dev.baton.harness.clock;

import org.jspecify.annotations.NullMarked;
