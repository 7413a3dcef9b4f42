package dev.baton.replica.catchup;

import dev.baton.core.rejoin.VoterAssignment;
import dev.baton.replica.format.PositionRequest;
import dev.baton.replica.rpc.RpcMethod;
import dev.baton.replica.rpc.ShardChannel;
import dev.baton.transport.Lane;
import java.time.Duration;

/** Asks the voters of a shard whether they hold its state and every finished history. */
public final class CopyVerification {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private CopyVerification() {}

  /** Blocks, and returns whether every voter has confirmed. An unreachable one has not. */
  public static boolean verifyCopies(ShardChannel channel, VoterAssignment assignment) {
    return assignment.voterNames().stream()
        .allMatch(name -> verifyCopy(channel, name, assignment.lastMovePosition().index()));
  }

  private static boolean verifyCopy(ShardChannel channel, String nodeName, long minLogIndex) {
    return channel
        .sendRequest(
            nodeName,
            Lane.CONTROL,
            RpcMethod.GET_POSITION,
            PositionRequest.getDefaultInstance(),
            TIMEOUT)
        .thenApply(
            answer ->
                answer.getHistoryComplete()
                    && answer.getLastLogIndex() >= minLogIndex
                    // After a restore, another entry can have the index of the move.
                    && answer.getLastIndexByVoterMap().containsKey(nodeName))
        .exceptionally(_ -> false)
        .join();
  }
}
