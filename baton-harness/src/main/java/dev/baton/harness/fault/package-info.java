/** The faults that a scenario can inject. */
@NullMarked
package dev.baton.harness.fault;

import org.jspecify.annotations.NullMarked;
