package dev.baton.core.port;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * Consecutive events of one task.
 *
 * @param events ranges of arrays, which the caller reuses after {@link StateStore#appendEvents}
 * @param isTaskLive whether the task is likely to get further events, and to be read
 */
public record EventRun(
    long instance, int firstSequence, List<ByteBuffer> events, boolean isTaskLive) {}
