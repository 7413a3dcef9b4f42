package dev.baton.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Stopwatch;
import dev.baton.cli.client.AppliedCalls.Call;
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
      } else if (tasks.isEmpty() || sinceChange.elapsed().compareTo(idleTimeout) >= 0) {
        return tasks;
      }
      Thread.sleep(ROUND_DELAY);
    }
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
        client.sendJson("POST", ApiPath.of("/v1/tasks/{id}/release", task.taskId), reason);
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
    JsonNode status = ownCalls.isEmpty() ? ApiClient.createObject() : readStatus(taskId);
    Call pending = null;
    for (Call call : ownCalls) {
      JsonNode step = findStep(status, call);
      String outcome = step == null ? "" : step.path("result").path("outcome").asText();
      if (step != null && outcome.isEmpty()) {
        saveOutcome(step, call.resolution());
        savedOutcomeCount.incrementAndGet();
      }
      if (pending == null && !isSettled(call, outcome)) {
        pending = call;
      }
    }
    return pending;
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

  /** A child is held only if its parent is held when it starts. */
  private @Nullable Call findCallOfMissingDescendant(String taskId) throws InterruptedException {
    Map<String, Call> callsByTaskId = new LinkedHashMap<>();
    calls.listDescendantCalls(taskId).forEach(call -> callsByTaskId.put(call.taskId(), call));
    for (Call call : callsByTaskId.values()) {
      try {
        var _ = readStatus(call.taskId());
      } catch (BatonException e) {
        if (ExitCodes.convertErrorCode(e.getCode()) != ExitCodes.NOT_FOUND) {
          throw e;
        }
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

  private JsonNode readStatus(String taskId) throws InterruptedException {
    return client.getJson(
        ApiPath.of("/v1/tasks/{id}", taskId).withQuery("include_payloads", false));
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
