package dev.baton.raft;

import java.util.List;

/**
 * The work that one {@link RaftServer#flush} hands to the caller. Envelopes need not wait for the
 * writes: a message that depends on a write is withheld until its sync.
 *
 * @param batchId the value for {@link RaftServer#completeSync}, once {@code writes} are durable
 */
public record Output(
    long batchId, List<Write> writes, List<Envelope> envelopes, List<Event> events) {}
