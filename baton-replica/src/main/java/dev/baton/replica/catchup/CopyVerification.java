package dev.baton.replica.catchup;

import com.google.protobuf.Empty;
import dev.baton.raft.LineagePosition;
import dev.baton.replica.VoterAssignment;
import dev.baton.replica.rpc.RpcMethod;
import dev.baton.replica.rpc.ShardChannel;
import dev.baton.storage.log.LogRecords;
import dev.baton.transport.Lane;
import java.time.Duration;

/** Asks the voters of a shard whether they hold its state and every finished history. */
public final class CopyVerification {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private CopyVerification() {}

  /** Blocks, and returns whether every voter has confirmed. An unreachable one has not. */
  public static boolean verifyCopies(ShardChannel channel, VoterAssignment assignment) {
    return assignment.voterNames().stream()
        .allMatch(name -> verifyCopy(channel, name, assignment.lastMovePosition()));
  }

  private static boolean verifyCopy(ShardChannel channel, String nodeName, LineagePosition move) {
    return channel
        .sendRequest(
            nodeName, Lane.CONTROL, RpcMethod.GET_POSITION, Empty.getDefaultInstance(), TIMEOUT)
        .thenApply(
            answer -> {
              LineagePosition committed = LogRecords.decodePosition(answer.getCommitted());
              return answer.getHistoryComplete()
                  && answer.getVoterNamesList().contains(nodeName)
                  && committed.position().index() >= move.position().index()
                  && !committed.conflictsWith(move);
            })
        .exceptionally(_ -> false)
        .join();
  }
}
