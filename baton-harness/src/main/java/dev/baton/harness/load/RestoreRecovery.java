package dev.baton.harness.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.baton.harness.record.Component;
import dev.baton.harness.record.Event;
import dev.baton.harness.record.Event.CallArrived;
import dev.baton.harness.record.Event.Disposition;
import dev.baton.harness.record.Event.TaskPlanned;
import dev.baton.harness.record.Event.WriteAttempted;
import dev.baton.harness.record.Event.WriteKind;
import dev.baton.harness.record.EventTailer;
import dev.baton.harness.workload.CallId;
import dev.baton.harness.workload.PayloadTemplate;
import dev.baton.harness.workload.ProviderSettings;
import dev.baton.harness.workload.TaskPlan;
import io.vertx.core.json.JsonObject;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What an operator does after a restore, from the records that clients and providers have kept. It
 * must be created while no server runs.
 */
public final class RestoreRecovery {
  private final List<PayloadTemplate> replyTemplates;
  private final GeneratorThread thread;
  private final TaskDriver driver;
  private final Map<Integer, TaskPlan> plansByTaskIndex = new HashMap<>();
  private final Set<CallId> signals = new LinkedHashSet<>();
  private final Set<CallId> decidedCalls = new LinkedHashSet<>();
  private final List<CallArrived> applications = new ArrayList<>();

  RestoreRecovery(
      Path recordDirectory,
      List<ProviderSettings> providers,
      GeneratorThread thread,
      TaskDriver driver) {
    this.thread = thread;
    this.driver = driver;
    replyTemplates =
        providers.stream().map(provider -> new PayloadTemplate(provider.replyBytes())).toList();
    for (Component component : List.of(Component.PROVIDERS, Component.CLIENTS)) {
      try (var tailer = new EventTailer(recordDirectory, component)) {
        tailer.readNewEvents(this::addEvent);
      }
    }
  }

  /** Repeats the signals, and has every task's final status read again. */
  public void repeatInputs() {
    thread.execute(
        () -> {
          applications.forEach(call -> driver.completeStep(getCallId(call)));
          plansByTaskIndex.forEach(driver::followRestoredTask);
          signals.forEach(signal -> driver.repeatSignal(signal, getPlan(signal.taskIndex())));
        });
  }

  /**
   * Returns the providers' records and the operator's decisions, in the format of {@code baton
   * cluster reconcile}.
   */
  public List<String> listAppliedCalls() {
    Set<CallId> appliedCalls =
        applications.stream().map(RestoreRecovery::getCallId).collect(Collectors.toSet());
    Stream<JsonObject> decisions =
        decidedCalls.stream()
            .filter(call -> !appliedCalls.contains(call))
            .map(call -> createRecord(call, "not_applied"));
    return Stream.concat(applications.stream().map(this::describeCall), decisions)
        .map(JsonObject::encode)
        .toList();
  }

  private void addEvent(Event event) {
    switch (event) {
      case TaskPlanned planned -> plansByTaskIndex.put(planned.taskIndex(), planned.plan());
      case CallArrived call
          when call.disposition() == Disposition.APPLIED && call.taskIndex() != Event.NO_TASK ->
          applications.add(call);
      case WriteAttempted write when write.kind() == WriteKind.SIGNAL ->
          signals.add(new CallId(write.taskIndex(), write.stepIndex()));
      case WriteAttempted write
          when write.kind() == WriteKind.OPERATOR_DECISION
              && (write.code().isSuccess() || write.code().isUnanswered()) ->
          decidedCalls.add(new CallId(write.taskIndex(), write.stepIndex()));
      default -> {}
    }
  }

  private JsonObject describeCall(CallArrived call) {
    TaskPlan plan = getPlan(call.taskIndex());
    byte[] body =
        replyTemplates.get(plan.getProviderIndex(call.stepIndex())).createPayload(call.receipt());
    return createRecord(getCallId(call), call.statusCode() == 200 ? "succeeded" : "declined")
        .put("status_code", call.statusCode())
        .put("body", new JsonObject(new String(body, UTF_8)));
  }

  private JsonObject createRecord(CallId call, String outcome) {
    return JsonObject.of(
        "task_id", TaskPlan.formatTaskId(call.taskIndex()),
        "step_name", getPlan(call.taskIndex()).getStepName(call.stepIndex()),
        "outcome", outcome);
  }

  private static CallId getCallId(CallArrived call) {
    return new CallId(call.taskIndex(), call.stepIndex());
  }

  private TaskPlan getPlan(int taskIndex) {
    return requireNonNull(plansByTaskIndex.get(taskIndex));
  }
}
