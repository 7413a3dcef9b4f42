package dev.baton.benchmarks.restate.service;

import static dev.baton.benchmarks.restate.service.Documents.MAPPER;

import dev.baton.benchmarks.restate.service.Documents.Signal;
import dev.baton.benchmarks.restate.service.Documents.Start;
import dev.baton.benchmarks.restate.service.Documents.Status;
import dev.restate.sdk.HandlerRunner;
import dev.restate.sdk.SharedWorkflowContext;
import dev.restate.sdk.WorkflowContext;
import dev.restate.sdk.endpoint.definition.HandlerDefinition;
import dev.restate.sdk.endpoint.definition.HandlerType;
import dev.restate.sdk.endpoint.definition.ServiceDefinition;
import dev.restate.sdk.endpoint.definition.ServiceType;
import dev.restate.serde.Serde;
import dev.restate.serde.SerdeFactory;
import dev.restate.serde.jackson.JacksonSerdes;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Executors;

/** The workflow's handlers. */
final class PlanWorkflow {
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
    return new PlanRun(context, providerClient).runSteps(start.input().steps());
  }

  private static void deliverSignal(SharedWorkflowContext context, Signal signal) {
    context.promiseHandle(PlanRun.createPromiseKey(signal.name())).resolve(signal.confirmedBy());
  }
}
