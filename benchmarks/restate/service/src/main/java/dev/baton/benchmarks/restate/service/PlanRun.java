package dev.baton.benchmarks.restate.service;

import static dev.baton.benchmarks.restate.service.Documents.MAPPER;
import static java.util.Objects.requireNonNull;

import dev.baton.benchmarks.restate.service.Documents.Receipt;
import dev.baton.benchmarks.restate.service.Documents.Result;
import dev.baton.benchmarks.restate.service.Documents.Status;
import dev.baton.benchmarks.restate.service.Documents.Step;
import dev.baton.benchmarks.restate.service.Documents.StepStatus;
import dev.restate.sdk.DurableFuture;
import dev.restate.sdk.WorkflowContext;
import dev.restate.sdk.common.DurablePromiseKey;
import dev.restate.serde.Serde;
import dev.restate.serde.jackson.JacksonSerdes;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Runs one plan: a call is a run block, a sleep is a timer, and a signal is a durable promise. */
final class PlanRun {
  private static final String COMPLETED = "completed";
  private static final Serde<String> SIGNAL_SERDE = JacksonSerdes.of(MAPPER, String.class);
  private static final Serde<Reply> REPLY_SERDE = Serde.using(Reply::toBytes, Reply::fromBytes);

  private final WorkflowContext context;
  private final ProviderClient providerClient;
  private final List<StepStatus> statuses = new ArrayList<>();

  PlanRun(WorkflowContext context, ProviderClient providerClient) {
    this.context = context;
    this.providerClient = providerClient;
  }

  static DurablePromiseKey<String> createPromiseKey(String signalName) {
    return DurablePromiseKey.of(signalName, SIGNAL_SERDE);
  }

  Status runSteps(List<Step> steps) throws IOException {
    long previousEndMillis = System.currentTimeMillis();
    for (Step step : steps) {
      if (step.parallel() != null) {
        previousEndMillis = runCalls(step.parallel());
      } else if (step.effect() != null) {
        previousEndMillis = runCalls(List.of(step));
      } else {
        runWait(step, previousEndMillis);
        previousEndMillis = System.currentTimeMillis();
      }
    }
    return new Status(COMPLETED, statuses);
  }

  private void runWait(Step step, long previousEndMillis) {
    if (step.signal() != null) {
      context.promise(createPromiseKey(step.signal())).future().await();
    } else {
      // Counts from the preceding reply, so that neither its commit nor a failover adds to the
      // sleep. A replay ignores this duration and uses the journaled wake-up time.
      long remainingMillis = previousEndMillis + step.sleepMs() - System.currentTimeMillis();
      context.sleep(Duration.ofMillis(Math.max(0, remainingMillis)));
    }
    statuses.add(new StepStatus(step.name(), COMPLETED, null, null));
  }

  /** Returns the time of the last reply. */
  private long runCalls(List<Step> steps) throws IOException {
    List<DurableFuture<Reply>> replies = steps.stream().map(this::startCall).toList();
    if (replies.size() > 1) {
      // A run block starts only when it is awaited.
      DurableFuture.all(List.copyOf(replies)).await();
    }
    long lastReplyMillis = 0;
    for (int index = 0; index < steps.size(); index++) {
      Reply reply = replies.get(index).await();
      statuses.add(describeCall(steps.get(index), reply));
      lastReplyMillis = Math.max(lastReplyMillis, reply.receivedMillis());
    }
    return lastReplyMillis;
  }

  private DurableFuture<Reply> startCall(Step step) {
    String key = formatKey(step);
    return context.runAsync(
        step.name(),
        REPLY_SERDE,
        () -> providerClient.sendCall(requireNonNull(step.effect()), key));
  }

  /** The journal keeps each whole reply, and the workflow's output only its reference. */
  private StepStatus describeCall(Step step, Reply reply) throws IOException {
    var result =
        new Result(
            reply.statusCode() == 200 ? "succeeded" : "declined",
            reply.statusCode(),
            MAPPER.readValue(reply.body(), Receipt.class));
    return new StepStatus(step.name(), COMPLETED, formatKey(step), result);
  }

  private String formatKey(Step step) {
    return context.key() + "." + step.name();
  }
}
