package dev.baton.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.Lists;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.StateStore;
import dev.baton.core.state.StateKeys;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.ListTasks;
import dev.baton.protocol.Query;
import dev.baton.protocol.QueryResult;
import dev.baton.protocol.TaskSnapshot;
import dev.baton.protocol.TaskSummary;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** Checks the state that remains when every task has finished. */
final class FinalStateChecker {
  private FinalStateChecker() {}

  static void checkLabels(CommittedLog log, String taskId) {
    TaskSnapshot snapshot = log.readTask(taskId);
    Map<String, String> expectedLabels = new HashMap<>();
    if (!ChildSteps.isChild(taskId)) {
      expectedLabels.put(Clients.CUSTOMER_LABEL, TaskProgram.buildPayload(taskId));
    }
    List<String> stepNames =
        snapshot.getEventsList().stream()
            .filter(HistoryEvent::hasStepScheduled)
            .map(event -> event.getStepScheduled().getDefinition().getName())
            .toList();
    if (!TaskProgram.isOldTask(taskId) && !stepNames.isEmpty()) {
      expectedLabels.put(TaskProgram.STEP_LABEL, stepNames.getLast());
    }
    Invariant.CURRENT_LABELS.check(
        snapshot.getSummary().getLabelsMap().equals(expectedLabels),
        "expected labels=%s in %s",
        expectedLabels,
        snapshot);
    for (String stepName : stepNames) {
      boolean isExpected =
          stepName.equals(expectedLabels.get(TaskProgram.STEP_LABEL)) && !log.isDeleted(taskId);
      Invariant.CURRENT_LABELS.check(
          listTaskIds(log, stepName).contains(taskId) == isExpected,
          "the listing of step=%s must %s task=%s",
          stepName,
          isExpected ? "contain" : "omit",
          taskId);
    }
  }

  /** Each task of {@code taskIds} that is not retained must have left no payload. */
  static void checkErasure(CommittedLog log, List<String> taskIds) {
    StringBuilder content = new StringBuilder();
    scanStore(
        log.getStore(),
        (key, value) ->
            content.append(new String(key, ISO_8859_1)).append(new String(value, ISO_8859_1)));
    for (String taskId : taskIds) {
      boolean isRetained = log.getState().getTasks().findRetainedTask(taskId) != null;
      boolean isArchived = isRetained && log.getState().getTasks().findLiveTask(taskId) == null;
      String payload = TaskProgram.buildPayload(taskId);
      byte[] labelHash = StateKeys.encodeSearchPrefix(Clients.CUSTOMER_LABEL + "=" + payload);
      boolean hasPayload = content.indexOf(payload) >= 0;
      boolean hasLabelHash = content.indexOf(new String(labelHash, ISO_8859_1)) >= 0;
      Invariant.PAYLOAD_ERASURE.check(
          ChildSteps.isChild(taskId)
              ? isRetained || !hasPayload
              : hasPayload == isRetained && hasLabelHash == isArchived,
          "task=%s has is_retained=%b, has_payload=%b and has_label_hash=%b",
          taskId,
          isRetained,
          hasPayload,
          hasLabelHash);
    }
  }

  static void checkReplicas(Cluster cluster) {
    long expectedDigest = computeDigest(cluster.committedLog.getStore());
    for (Machine machine : cluster.listVoters()) {
      Invariant.DETERMINISTIC_APPLY.check(
          computeDigest(machine.getServer().saveStore()) == expectedDigest,
          "the store of region=%d differs",
          machine.region);
    }
  }

  static long computeDigest(StateStore store) {
    Hasher hasher = Hashing.murmur3_128().newHasher();
    scanStore(store, (key, value) -> hasher.putBytes(key).putBytes(value));
    return hasher.hash().asLong();
  }

  private static void scanStore(StateStore store, BiConsumer<byte[], byte[]> visitor) {
    for (Keyspace keyspace : Keyspace.values()) {
      store.scan(
          keyspace,
          new byte[0],
          new byte[] {-1},
          (key, value) -> {
            visitor.accept(key, value);
            return true;
          });
    }
  }

  private static List<String> listTaskIds(CommittedLog log, String stepName) {
    ListTasks.Builder listing = ListTasks.newBuilder().setLimit(1_000);
    listing.getFilterBuilder().putLabels(TaskProgram.STEP_LABEL, stepName);
    QueryResult result = log.executeQuery(Query.newBuilder().setListTasks(listing).build());
    return Lists.transform(result.getTasks().getTasksList(), TaskSummary::getTaskId);
  }
}
