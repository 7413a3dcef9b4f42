package dev.baton.simulation.raft;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The content of a disk at one time, without its marker. Nothing may change it.
 *
 * @param files null unless the disk runs the real log
 */
record DiskCopy(
    List<@Nullable ShardImage> images,
    List<ShardRecord> records,
    @Nullable SimulatedSegmentStore files) {}
