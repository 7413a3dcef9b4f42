package dev.baton.testkit;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.Query;
import dev.baton.protocol.QueryResult;
import dev.baton.protocol.SignalTask;
import dev.baton.protocol.UpdateReply;
import dev.baton.sdk.UpdateRejectedException;
import dev.baton.sdk.runtime.Payloads;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** An update that a {@link TestTask} was sent. */
public final class TestUpdate {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofDays(7);

  private final SimulatedShard shard;
  private final SignalTask update;
  private @Nullable UpdateReply reply;

  /** Sends {@code update}. */
  TestUpdate(SimulatedShard shard, SignalTask update) {
    this.shard = shard;
    this.update = update;
    CommandResult result = shard.executeCommand(Command.newBuilder().setSignalTask(update));
    reply = result.hasUpdateReply() ? result.getUpdateReply() : null;
  }

  public boolean isPending() {
    if (reply == null) {
      QueryResult result = shard.executeQuery(Query.newBuilder().setGetUpdateReply(update));
      reply = result.hasUpdateReply() ? result.getUpdateReply() : null;
    }
    return reply == null;
  }

  /**
   * Advances time, by at most 7 days, until the update has an answer, and returns it.
   *
   * @throws UpdateRejectedException if the answer is a rejection
   */
  @CanIgnoreReturnValue
  public <T> T awaitResult(Class<T> resultType) {
    shard.runUntil(() -> !isPending(), DEFAULT_TIMEOUT);
    if (reply == null) {
      throw new AssertionError(
          "Update \"%s\" is pending after %d simulated days: %s"
              .formatted(
                  update.getName(),
                  DEFAULT_TIMEOUT.toDays(),
                  new TestTask(shard, update.getTaskId())));
    }
    if (reply.getRejected()) {
      throw new UpdateRejectedException(reply.getValue().toStringUtf8());
    }
    return Payloads.decodeValue(reply.getValue(), resultType);
  }
}
