package dev.baton.benchmarks.restate.service;

import static dev.baton.benchmarks.restate.service.Documents.MAPPER;
import static java.util.Objects.requireNonNull;

import dev.baton.benchmarks.restate.service.Documents.Receipt;
import dev.baton.benchmarks.restate.service.Documents.Result;
import dev.baton.benchmarks.restate.service.Documents.Signal;
import dev.baton.benchmarks.restate.service.Documents.Start;
import dev.baton.benchmarks.restate.service.Documents.Status;
import dev.baton.benchmarks.restate.service.Documents.Step;
import dev.baton.benchmarks.restate.service.Documents.StepStatus;
import dev.restate.sdk.DurableFuture;
import dev.restate.sdk.HandlerRunner;
import dev.restate.sdk.SharedWorkflowContext;
import dev.restate.sdk.WorkflowContext;
import dev.restate.sdk.common.DurablePromiseKey;
import dev.restate.sdk.endpoint.definition.HandlerDefinition;
import dev.restate.sdk.endpoint.definition.HandlerType;
import dev.restate.sdk.endpoint.definition.ServiceDefinition;
import dev.restate.sdk.endpoint.definition.ServiceType;
import dev.restate.serde.Serde;
import dev.restate.serde.SerdeFactory;
import dev.restate.serde.jackson.JacksonSerdes;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;

/** Runs a plan: a call is a run block, a sleep is a timer, and a signal is a durable promise. */
final class PlanWorkflow {
  private static final String COMPLETED = "completed";
  private static final Serde<String> SIGNAL_SERDE = JacksonSerdes.of(MAPPER, String.class);
  private static final Serde<Reply> REPLY_SERDE = Serde.using(Reply::toBytes, Reply::fromBytes);

  private final ProviderClient providerClient;

  PlanWorkflow(ProviderClient providerClient) {
    this.providerClient = providerClient;
  }

  ServiceDefinition createDefinition() {
    // The SDK's default is a platform thread for each live task.
    var options = HandlerRunner.Options.withExecutor(Executors.newVirtualThreadPerTaskExecutor());
    return ServiceDefinition.of(
        "plan",
        ServiceType.WORKFLOW,
        List.of(
            HandlerDefinition.of(
                "run",
                HandlerType.WORKFLOW,
                JacksonSerdes.of(MAPPER, Start.class),
                JacksonSerdes.of(MAPPER, Status.class),
                HandlerRunner.of(this::runPlan, SerdeFactory.NOOP, options)),
            HandlerDefinition.of(
                "signal",
                HandlerType.SHARED,
                JacksonSerdes.of(MAPPER, Signal.class),
                Serde.VOID,
                HandlerRunner.of(PlanWorkflow::deliverSignal, SerdeFactory.NOOP, options))));
  }

  private Status runPlan(WorkflowContext context, Start start) throws IOException {
    var statuses = new ArrayList<StepStatus>();
    for (Step step : start.input().steps()) {
      if (step.parallel() != null) {
        statuses.addAll(runCalls(context, step.parallel()));
      } else if (step.effect() != null) {
        statuses.addAll(runCalls(context, List.of(step)));
      } else {
        statuses.add(runWait(context, step));
      }
    }
    return new Status(COMPLETED, statuses);
  }

  private static void deliverSignal(SharedWorkflowContext context, Signal signal) {
    context
        .promiseHandle(DurablePromiseKey.of(signal.name(), SIGNAL_SERDE))
        .resolve(signal.confirmedBy());
  }

  private static StepStatus runWait(WorkflowContext context, Step step) {
    if (step.signal() != null) {
      context.promise(DurablePromiseKey.of(step.signal(), SIGNAL_SERDE)).future().await();
    } else {
      context.sleep(Duration.ofMillis(step.sleepMs()));
    }
    return new StepStatus(step.name(), COMPLETED, null, null);
  }

  /** The journal keeps each whole reply, and the workflow's output only its reference. */
  private List<StepStatus> runCalls(WorkflowContext context, List<Step> steps) throws IOException {
    List<DurableFuture<Reply>> replies =
        steps.stream().map(step -> startCall(context, step)).toList();
    var statuses = new ArrayList<StepStatus>();
    for (int index = 0; index < steps.size(); index++) {
      Step step = steps.get(index);
      Reply reply = replies.get(index).await();
      var result =
          new Result(
              reply.statusCode() == 200 ? "succeeded" : "declined",
              reply.statusCode(),
              MAPPER.readValue(reply.body(), Receipt.class));
      statuses.add(new StepStatus(step.name(), COMPLETED, formatKey(context, step), result));
    }
    return statuses;
  }

  private DurableFuture<Reply> startCall(WorkflowContext context, Step step) {
    String key = formatKey(context, step);
    return context.runAsync(
        step.name(),
        REPLY_SERDE,
        () -> providerClient.sendCall(requireNonNull(step.effect()), key));
  }

  private static String formatKey(WorkflowContext context, Step step) {
    return context.key() + "." + step.name();
  }
}
