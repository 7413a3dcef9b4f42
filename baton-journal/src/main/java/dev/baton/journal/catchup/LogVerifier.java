package dev.baton.journal.catchup;

import dev.baton.journal.format.CopiedEntry;
import dev.baton.journal.format.PositionResponse;
import dev.baton.journal.format.ReadLogRequest;
import dev.baton.journal.format.ReadLogResponse;
import dev.baton.journal.log.EntryLocation;
import dev.baton.journal.log.RecordType;
import dev.baton.journal.log.ShardLog;
import dev.baton.journal.rpc.RpcMethod;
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
   * Blocks, and throws {@link CatchUpException} if the logs have diverged or a request fails.
   *
   * @param answersByVoter the answers of all other voters, or none if this replica is no voter
   */
  void verifyLog(Map<String, PositionResponse> answersByVoter) throws IOException {
    if (isAheadOfCurrentMajority(answersByVoter.values())) {
      throw new CatchUpException(
          "The local disk holds writes that nodes=%s have given up. Restart this server with an empty data directory."
              .formatted(answersByVoter.keySet()));
    }
    for (Map.Entry<String, PositionResponse> answer : answersByVoter.entrySet()) {
      compareEntries(answer.getKey(), answer.getValue().getLastLogIndex());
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
  private void compareEntries(String peerName, long lastPeerIndex) throws IOException {
    long lastIndex = Math.min(log.getLastIndex(), lastPeerIndex);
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
      if (compareRange(peerName, response) || response.getPreviousIndex() > previousIndex) {
        return;
      }
      lastIndex = previousIndex;
    }
  }

  /** Returns whether {@code response} has an entry that can be compared. */
  private boolean compareRange(String peerName, ReadLogResponse response) throws IOException {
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
        throw new CatchUpException(
            "The local log and that of node=%s have different entries with term=%d and index=%d, so one disk holds writes that were given up. Restart the server whose disk was put back last with an empty data directory."
                .formatted(peerName, entry.getTerm(), index));
      }
      hasCommonEntry = true;
    }
    return hasCommonEntry;
  }
}
