package dev.baton.core.port;

import org.jspecify.annotations.Nullable;

/** A put, or a delete if {@code value} is null. The arrays are never modified. */
@SuppressWarnings("ArrayRecordComponent") // Not compared, and a copy would be on the hot path.
public record Mutation(Keyspace keyspace, byte[] key, byte @Nullable [] value) {}
