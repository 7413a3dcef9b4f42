package dev.baton.harness.client;

import dev.baton.harness.provider.ProviderControl.InquiryResult;
import dev.baton.harness.record.ReplyCode;
import dev.baton.harness.record.StatusSummary;
import dev.baton.harness.record.StepStatus;
import dev.baton.harness.workload.CallId;
import dev.baton.harness.workload.TaskPlan;
import io.vertx.core.buffer.Buffer;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The operations of the system under test. Each method describes a request and sends nothing. */
public interface TaskClient extends AutoCloseable {
  Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

  /** A request that can be sent any number of times, to any region. */
  @FunctionalInterface
  interface Request<T> {
    /**
     * Makes one attempt without blocking. {@code handler} is called once, on any thread, at the
     * latest when the attempt timeout of {@link #getFailover} has passed.
     */
    void send(int regionIndex, Consumer<Reply<T>> handler);
  }

  /**
   * The result of an attempt. Only a successful read has a value.
   *
   * @param sentNanos when the client began to send it, after any wait for its own threads
   */
  record Reply<T>(ReplyCode code, long sentNanos, long receivedNanos, @Nullable T value) {}

  /** A task's status, with the steps that it has scheduled. */
  record TaskStatus(StatusSummary summary, List<StepStatus> steps) {}

  /** An entry of the listing of unresolved effects. */
  record UnresolvedEffect(CallId call, String provider, String effectKey, String reason) {}

  /**
   * A page of unresolved effects. The last has no token; an incomplete one omits shards that did
   * not answer.
   */
  record EffectPage(
      List<UnresolvedEffect> effects, @Nullable String nextPageToken, boolean incomplete) {}

  /** The JSON body that a task posts to {@link CallId#formatPath} at a provider. */
  record CallRequest(String provider, Supplier<Buffer> bodyFactory) {}

  default ClientFailover getFailover() {
    return ClientFailover.NEXT_REGION;
  }

  /** {@code calls} creates the request of a step index, on any thread. */
  Request<Void> startTask(int taskIndex, TaskPlan plan, IntFunction<CallRequest> calls);

  Request<Void> sendSignal(int taskIndex, String signalName);

  /** Pads the signal's value to about {@code sizeBytes}, if the system has a size limit to test. */
  default Request<Void> sendSignal(int taskIndex, String signalName, int sizeBytes) {
    return sendSignal(taskIndex, signalName);
  }

  Request<TaskStatus> readStatus(int taskIndex, boolean includePayloads);

  Request<EffectPage> listUnresolvedEffects(@Nullable String pageToken);

  /** Saves, as an operator's decision, what the provider said about an effect. */
  Request<Void> decideOutcome(String effectKey, InquiryResult result);

  @Override
  void close();
}
