package dev.baton.harness.record;

import java.nio.file.Path;

/**
 * The event files of one load generator and its providers, which read one clock.
 *
 * @param clockOffsetNanos added to every recorded time, to convert it to the run's clock
 */
public record Recording(Path directory, long clockOffsetNanos) {}
