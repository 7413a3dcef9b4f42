/** Replays one shard's share of the peak through the log, apply, the store and status reads. */
@NullMarked
package dev.baton.benchmarks.datapath;

import org.jspecify.annotations.NullMarked;
