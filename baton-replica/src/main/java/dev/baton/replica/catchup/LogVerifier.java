package dev.baton.replica.catchup;

import dev.baton.replica.format.CopiedEntry;
import dev.baton.replica.format.PositionResponse;
import dev.baton.replica.format.ReadLogRequest;
import dev.baton.replica.format.ReadLogResponse;
import dev.baton.replica.rpc.RpcMethod;
import dev.baton.storage.log.EntryLocation;
import dev.baton.storage.log.RecordType;
import dev.baton.storage.log.ShardLog;
import java.io.IOException;
import java.util.Collection;
import java.util.Map;

/**
 * Detects a log with writes that the other voters have given up. A cluster that is restored from
 * older copies uses their terms and indexes again, so Raft would take those entries for its own.
 */
record LogVerifier(ShardLog log, CatchUpClient client) {
  private static final int MIN_RANGE_ENTRY_COUNT = 4;

  /**
   * Blocks, and throws {@link RefusedDiskException} if the local log has diverged. {@link
   * CatchUpException} means that a request failed, or that either of two logs has diverged.
   *
   * @param answersByVoter the answers of all other voters, or none if this replica is no voter
   */
  void verifyLog(Map<String, PositionResponse> answersByVoter) throws IOException {
    if (isAheadOfCurrentMajority(answersByVoter.values())) {
      throw new RefusedDiskException(
          "The local disk holds writes that nodes=%s have given up."
              .formatted(answersByVoter.keySet()));
    }
    for (Map.Entry<String, PositionResponse> answer : answersByVoter.entrySet()) {
      compareEntries(answer.getKey(), answer.getValue());
    }
  }

  /** Every commit and every election has involved another voter, which has forgotten neither. */
  private boolean isAheadOfCurrentMajority(Collection<PositionResponse> answers) {
    return answers.size() > 1
        && answers.stream().allMatch(PositionResponse::getJoined)
        && (answers.stream()
                .allMatch(answer -> answer.getLastLogIndex() < log.getSnapshot().getIndex())
            || answers.stream()
                .allMatch(answer -> answer.getTerm() < log.getLastPosition().term()));
  }

  /** Searches backward for data entries that have the same term in both logs, and compares them. */
  private void compareEntries(String peerName, PositionResponse answer) throws IOException {
    long lastIndex = Math.min(log.getLastIndex(), answer.getLastLogIndex());
    for (long entryCount = MIN_RANGE_ENTRY_COUNT;
        lastIndex >= log.getFirstIndex();
        entryCount *= 2) {
      long previousIndex = Math.max(lastIndex - entryCount, log.getFirstIndex() - 1);
      ReadLogRequest request =
          ReadLogRequest.newBuilder()
              .setPreviousIndex(previousIndex)
              .setMaxPreviousIndex(Long.MAX_VALUE)
              .setLastIndex(lastIndex)
              .build();
      ReadLogResponse response =
          client.awaitResponse(client.sendBulkRequest(peerName, RpcMethod.READ_LOG, request));
      if (compareRange(peerName, answer.getJoined(), response)
          || response.getPreviousIndex() > previousIndex) {
        return;
      }
      lastIndex = previousIndex;
    }
  }

  /** Returns whether {@code response} has an entry that can be compared. */
  private boolean compareRange(String peerName, boolean hasPeerJoined, ReadLogResponse response)
      throws IOException {
    boolean hasCommonEntry = false;
    long index = response.getPreviousIndex();
    for (CopiedEntry entry : response.getEntriesList()) {
      EntryLocation location = log.findEntry(++index);
      if (location == null
          || location.term() != entry.getTerm()
          || location.type() != RecordType.DATA) {
        continue;
      }
      if (!log.readPayload(index, location).equals(entry.getPayload().asReadOnlyByteBuffer())) {
        String reason =
            "The local log and that of node=%s have different entries with term=%d and index=%d, so one holds writes that were given up."
                .formatted(peerName, entry.getTerm(), index);
        throw hasPeerJoined
            ? new RefusedDiskException(reason)
            : new CatchUpException(reason + " Erase the disk that was put back last.");
      }
      hasCommonEntry = true;
    }
    return hasCommonEntry;
  }
}
