package dev.baton.core.port;

import com.google.protobuf.ByteString;

/**
 * Records of {@link Keyspace#INDEX} that a store has yet to copy from a peer.
 *
 * @param isRange whether the records that follow {@code key} are needed too
 */
public record MissingRecords(ByteString key, boolean isRange) {}
