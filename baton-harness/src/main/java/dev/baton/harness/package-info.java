/** Test cluster, simulated providers, load generator and history checker. */
@NullMarked
package dev.baton.harness;

import org.jspecify.annotations.NullMarked;
