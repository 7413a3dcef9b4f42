/** Connects Baton's test harness to a Restate cluster. */
@NullMarked
package dev.baton.benchmarks.restate.adapter;

import org.jspecify.annotations.NullMarked;
