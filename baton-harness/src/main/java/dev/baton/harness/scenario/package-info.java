/** The scenario file and the runner that joins cluster, load, faults and checker. */
@NullMarked
package dev.baton.harness.scenario;

import org.jspecify.annotations.NullMarked;
