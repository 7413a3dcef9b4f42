/** Runs tasks on the real core with a simulated clock. */
@NullMarked
package dev.baton.testkit;

import org.jspecify.annotations.NullMarked;
