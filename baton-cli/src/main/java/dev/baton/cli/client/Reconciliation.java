package dev.baton.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Stopwatch;
import dev.baton.cli.client.AppliedCalls.Call;
import dev.baton.protocol.RunIds;
import dev.baton.sdk.BatonException;
import dev.baton.server.backup.ParallelCalls;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Takes the tasks that a data loss holds through the calls that the providers have applied.
 *
 * <p>Invariant: a task is released, and its listed effects are sent, only once each of its records
 * is a completed step. None of its remaining calls has then been applied, whatever path it takes.
 * Its later children are released with it only if the records show that they have made no call.
 */
final class Reconciliation {
  private static final int PARALLEL_TASK_COUNT = 256;
  private static final Duration ROUND_DELAY = Duration.ofMillis(500);

  /** A task that is held, or that has effects which the lost writes may have sent. */
  static final class HeldTask {
    final String taskId;
    final List<JsonNode> listedEffects = new ArrayList<>();
    boolean needsRelease;

    /** Why the last round did not release it. */
    String obstacle = "";

    HeldTask(String taskId) {
      this.taskId = taskId;
    }
  }

  final AtomicLong savedOutcomeCount = new AtomicLong();
  final AtomicLong releasedTaskCount = new AtomicLong();
  final AtomicLong sentEffectCount = new AtomicLong();
  final AtomicLong notAppliedCount = new AtomicLong();

  private final ApiClient client;
  private final AppliedCalls calls;
  private final ObjectNode reason;

  /** A listing can be older than a resend, whose attempt the file does not cover. */
  private final Set<String> resentKeys = ConcurrentHashMap.newKeySet();

  /** The records that are completed steps of earlier runs, by their line numbers. */
  private final Set<Long> earlierRunLines = ConcurrentHashMap.newKeySet();

  Reconciliation(ApiClient client, AppliedCalls calls, ObjectNode reason) {
    this.client = client;
    this.calls = calls;
    this.reason = reason;
  }

  /** Also loads their records. */
  List<HeldTask> listHeldTasks() throws IOException, InterruptedException {
    Map<String, HeldTask> tasksById = new LinkedHashMap<>();
    for (JsonNode task : readListing(ApiPath.of("/v1/tasks").withQuery("held", true), "tasks")) {
      tasksById.computeIfAbsent(task.path("id").asText(), HeldTask::new).needsRelease = true;
    }
    for (JsonNode effect : readListing(ApiPath.of("/v1/effects"), "effects")) {
      if (effect.path("reason").asText().equals("data_loss")) {
        tasksById
            .computeIfAbsent(effect.path("task_id").asText(), HeldTask::new)
            .listedEffects
            .add(effect);
      }
    }
    calls.loadCalls(tasksById.keySet());
    return List.copyOf(tasksById.values());
  }

  /** Returns the tasks that remain once nothing has changed for {@code idleTimeout}. */
  List<HeldTask> reconcileTasks(Duration idleTimeout) throws IOException, InterruptedException {
    Stopwatch sinceChange = Stopwatch.createStarted();
    while (true) {
      List<HeldTask> tasks = listHeldTasks();
      long changeCount = countChanges();
      ParallelCalls.processItems(tasks, PARALLEL_TASK_COUNT, this::advanceTask);
      if (countChanges() > changeCount) {
        sinceChange.reset().start();
      } else if ((tasks.isEmpty() && !holdsChildren())
          || sinceChange.elapsed().compareTo(idleTimeout) >= 0) {
        return tasks;
      }
      Thread.sleep(ROUND_DELAY);
    }
  }

  /** Returns whether a task that this has released can start a child that is held. */
  boolean holdsChildren() {
    return calls.hasUnknownAncestors() && releasedTaskCount.get() > 0;
  }

  private long countChanges() {
    return savedOutcomeCount.get()
        + releasedTaskCount.get()
        + sentEffectCount.get()
        + notAppliedCount.get();
  }

  private void advanceTask(HeldTask task) throws InterruptedException {
    try {
      Call pending = saveListedOutcomes(task);
      if (pending == null) {
        pending = saveOutcomes(task.taskId);
      }
      if (pending == null) {
        pending = findCallOfMissingDescendant(task.taskId);
      }
      if (pending != null) {
        task.obstacle = "It has not completed the call of line " + pending.lineNumber();
        return;
      }
      if (task.needsRelease) {
        client.sendJson(
            "POST",
            ApiPath.of("/v1/tasks/{id}/release", task.taskId),
            reason.deepCopy().put("hold_children", calls.hasUnknownAncestors()));
        releasedTaskCount.incrementAndGet();
      }
      for (JsonNode effect : task.listedEffects) {
        sendEffect(effect);
      }
    } catch (BatonException e) {
      if (ExitCodes.convertErrorCode(e.getCode()) == ExitCodes.ACCESS_DENIED) {
        throw e;
      }
      task.obstacle = String.valueOf(e.getMessage());
    }
  }

  /** Returns one of the records that it has saved, or null. Most rounds thus read no status. */
  private @Nullable Call saveListedOutcomes(HeldTask task) throws InterruptedException {
    Call saved = null;
    for (JsonNode effect : task.listedEffects) {
      String effectKey = effect.path("effect_key").asText();
      String stepName = effect.path("step_name").asText();
      for (Call call : calls.listOwnCalls(task.taskId)) {
        if (call.matchesStep(effectKey, stepName, /* isChild= */ false)) {
          saveOutcome(effect, call.resolution());
          savedOutcomeCount.incrementAndGet();
          saved = call;
          break;
        }
      }
    }
    return saved;
  }

  /** Returns a record that was no completed step before this call, or null. */
  private @Nullable Call saveOutcomes(String taskId) throws InterruptedException {
    List<Call> ownCalls = calls.listOwnCalls(taskId);
    JsonNode status =
        ownCalls.isEmpty() ? ApiClient.createObject() : client.getJson(buildStatusPath(taskId));
    Call pending = null;
    for (Call call : ownCalls) {
      JsonNode step = findStep(status, call);
      String outcome = step == null ? "" : step.path("result").path("outcome").asText();
      if (step != null && outcome.isEmpty()) {
        saveOutcome(step, call.resolution());
        savedOutcomeCount.incrementAndGet();
      }
      if (pending == null
          && !isSettled(call, outcome)
          && !(step == null && status.has("previous_run_id") && isSettledInEarlierRun(call))) {
        pending = call;
      }
    }
    return pending;
  }

  private boolean isSettledInEarlierRun(Call call) throws InterruptedException {
    if (!call.effectKey().isEmpty() && !earlierRunLines.contains(call.lineNumber())) {
      JsonNode effect = findDocument(ApiPath.of("/v1/effects/{key}", call.effectKey()));
      if (effect != null
          && effect.path("task_id").asText().endsWith(RunIds.SUFFIX)
          && isSettled(call, effect.at("/step/result/outcome").asText())) {
        earlierRunLines.add(call.lineNumber());
      }
    }
    return earlierRunLines.contains(call.lineNumber());
  }

  private static boolean isSettled(Call call, String savedOutcome) {
    return !savedOutcome.isEmpty()
        && (!savedOutcome.equals("not_applied") || savedOutcome.equals(call.getOutcome()));
  }

  private static @Nullable JsonNode findStep(JsonNode status, Call call) {
    boolean isChild = status.hasNonNull("parent_task_id");
    for (JsonNode step : status.path("steps")) {
      if (step.has("effect_key")
          && !step.path("discarded").asBoolean()
          && call.matchesStep(
              step.path("effect_key").asText(), step.path("name").asText(), isChild)) {
        return step;
      }
    }
    return null;
  }

  /** The release of its parent would extend to a child that has not started. */
  private @Nullable Call findCallOfMissingDescendant(String taskId) throws InterruptedException {
    Map<String, Call> callsByTaskId = new LinkedHashMap<>();
    calls.listDescendantCalls(taskId).forEach(call -> callsByTaskId.put(call.taskId(), call));
    for (Call call : callsByTaskId.values()) {
      if (findDocument(buildStatusPath(call.taskId())) == null) {
        return call;
      }
    }
    return null;
  }

  private void sendEffect(JsonNode effect) throws InterruptedException {
    String effectKey = effect.path("effect_key").asText();
    if (resentKeys.contains(effectKey)) {
      return;
    }
    ObjectNode resend = createDecision().put("attempt", effect.path("attempt_count").asInt());
    try {
      client.sendJson("POST", ApiPath.of("/v1/effects/{key}/resend", effectKey), resend);
      resentKeys.add(effectKey);
      sentEffectCount.incrementAndGet();
    } catch (BatonException e) {
      // The refusal of a call whose timeout has passed, or whose task is stopping, names this step.
      if (!String.valueOf(e.getMessage()).contains("outcome=not_applied")) {
        throw e;
      }
      saveOutcome(effect, ApiClient.createObject().put("outcome", "not_applied"));
      notAppliedCount.incrementAndGet();
    }
  }

  private void saveOutcome(JsonNode step, ObjectNode resolution) throws InterruptedException {
    client.sendJson(
        "PUT",
        ApiPath.of("/v1/effects/{key}/outcome", step.path("effect_key").asText()),
        createDecision().setAll(resolution));
  }

  /** The operator has stated that the records are complete, so no other call can still arrive. */
  private ObjectNode createDecision() {
    return reason.deepCopy().put("sender_off", true);
  }

  private static ApiPath buildStatusPath(String taskId) {
    return ApiPath.of("/v1/tasks/{id}", taskId).withQuery("include_payloads", false);
  }

  private @Nullable JsonNode findDocument(ApiPath path) throws InterruptedException {
    try {
      return client.getJson(path);
    } catch (BatonException e) {
      if (ExitCodes.convertErrorCode(e.getCode()) != ExitCodes.NOT_FOUND) {
        throw e;
      }
      return null;
    }
  }

  private JsonNode readListing(ApiPath path, String fieldName) throws InterruptedException {
    JsonNode listing = client.getListing(path, fieldName, Integer.MAX_VALUE);
    if (listing.path("incomplete").asBoolean()) {
      throw new BatonException(
          BatonException.UNAVAILABLE,
          "Shards %s did not answer. Repeat the command."
              .formatted(listing.path("unreachable_shards")),
          null);
    }
    return listing.path(fieldName);
  }
}
