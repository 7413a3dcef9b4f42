package dev.baton.cli.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import dev.baton.protocol.EffectKeys;
import dev.baton.protocol.RunIds;
import dev.baton.protocol.TaskHash;
import dev.baton.protocol.TaskMessageRules;
import dev.baton.protocol.json.JsonCodec;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The providers' records of the calls that they have applied, from a file of JSON lines. Only the
 * records of the requested tasks are held in memory.
 */
final class AppliedCalls {
  private static final List<String> FIELD_NAMES =
      List.of("effect_key", "task_id", "step_name", "outcome", "status_code", "body");

  /**
   * One record. Each text is empty if the record lacks it.
   *
   * @param resolution the body of the request that saves its outcome
   */
  record Call(
      long lineNumber, String effectKey, String taskId, String stepName, ObjectNode resolution) {
    /**
     * The local steps of a child that has started again have other keys. For any other task,
     * another key can be that of a later run with the same step names.
     */
    boolean matchesStep(String stepKey, String name, boolean isChild) {
      return effectKey.equals(stepKey)
          || (stepName.equals(name) && (effectKey.isEmpty() || isChild));
    }

    /** Returns a record that only its key can match, and that otherwise keeps its task held. */
    Call withoutStepName() {
      return new Call(lineNumber, effectKey, RunIds.parseTaskId(taskId), "", resolution);
    }

    String getOutcome() {
      return resolution.path("outcome").asText();
    }

    /** Without its task's ID, it is attributed to every task with the slot of its key. */
    boolean mayBelongTo(String candidateId) {
      return taskId.isEmpty() || taskId.equals(candidateId);
    }

    /** Returns whether it can be a child's record that does not name the child's ancestors. */
    boolean hasUnknownAncestors() {
      return taskId.isEmpty() || taskId.startsWith(TaskMessageRules.SHORT_CHILD_ID_PREFIX);
    }

    /** Returns the slots of its task and, for a child {@code PARENT.STEP.HASH}, the ancestors. */
    Set<Integer> listSlots() {
      if (taskId.isEmpty()) {
        return Set.of(EffectKeys.getSlot(effectKey));
      }
      Set<Integer> slots = new HashSet<>();
      for (int end = taskId.length(); end > 0; end = taskId.lastIndexOf('.', end - 1)) {
        slots.add(TaskHash.computeSlot(taskId.substring(0, end)));
      }
      return slots;
    }
  }

  private final Path file;
  private final Set<Integer> loadedSlots = new HashSet<>();
  private final ListMultimap<Integer, Call> callsBySlot = ArrayListMultimap.create();
  private long totalCount = -1;
  private boolean hasUnknownAncestors;

  AppliedCalls(Path file) throws IOException {
    checkArgument(
        Files.readAttributes(file, BasicFileAttributes.class).isRegularFile(),
        "--applied=%s must be a regular file, because it is read several times",
        file);
    this.file = file;
  }

  /** Reads and validates the whole file, unless it has been read for all of {@code taskIds}. */
  void loadCalls(Collection<String> taskIds) throws IOException {
    Set<Integer> newSlots =
        taskIds.stream()
            .map(TaskHash::computeSlot)
            .filter(slot -> !loadedSlots.contains(slot))
            .collect(Collectors.toSet());
    if (newSlots.isEmpty() && totalCount >= 0) {
      return;
    }
    totalCount = 0;
    try (BufferedReader reader = Files.newBufferedReader(file)) {
      long lineNumber = 1;
      for (String line; (line = reader.readLine()) != null; lineNumber++) {
        if (!line.isBlank()) {
          Call call = parseCall(lineNumber, line);
          checkArgument(
              taskIds.contains(call.taskId()) || !taskIds.contains(call.taskId().strip()),
              "%s, line %s: task_id='%s' differs from a held task's ID by surrounding spaces",
              file,
              lineNumber,
              call.taskId());
          totalCount++;
          hasUnknownAncestors |= call.hasUnknownAncestors();
          call.listSlots().stream()
              .filter(newSlots::contains)
              .forEach(slot -> callsBySlot.put(slot, call));
        }
      }
    }
    loadedSlots.addAll(newSlots);
  }

  long getTotalCount() {
    return totalCount;
  }

  /** Returns whether any task may have started a child that has records. */
  boolean hasUnknownAncestors() {
    return hasUnknownAncestors;
  }

  long countLoadedCalls() {
    return callsBySlot.values().stream().map(Call::lineNumber).distinct().count();
  }

  List<Call> listOwnCalls(String taskId) {
    List<Call> calls = filterCalls(taskId, call -> call.mayBelongTo(taskId));
    // Records with one step name can be of several runs, and one step must not settle them all.
    Multiset<String> names = HashMultiset.create(Lists.transform(calls, Call::stepName));
    return calls.stream()
        .map(
            call ->
                call.effectKey().isEmpty() && names.count(call.stepName()) > 1
                    ? call.withoutStepName()
                    : call)
        .toList();
  }

  List<Call> listDescendantCalls(String taskId) {
    return filterCalls(taskId, call -> call.taskId().startsWith(taskId + "."));
  }

  private List<Call> filterCalls(String taskId, Predicate<Call> filter) {
    return callsBySlot.get(TaskHash.computeSlot(taskId)).stream().filter(filter).toList();
  }

  private Call parseCall(long lineNumber, String line) {
    try {
      JsonNode json = JsonCodec.ENVELOPE.readTree(ByteString.copyFromUtf8(line));
      checkArgument(json.isObject(), "expected a JSON object");
      json.fieldNames()
          .forEachRemaining(
              name ->
                  checkArgument(
                      FIELD_NAMES.contains(name),
                      "unknown field '%s', expected one of %s",
                      name,
                      FIELD_NAMES));
      var call =
          new Call(
              lineNumber,
              json.path("effect_key").asText(""),
              json.path("task_id").asText(""),
              json.path("step_name").asText(""),
              json.<ObjectNode>deepCopy().retain("outcome", "status_code", "body"));
      checkCall(call);
      // Another run of the restored task has the same step names.
      return call.taskId().endsWith(RunIds.SUFFIX) ? call.withoutStepName() : call;
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "%s, line %d: %s".formatted(file, lineNumber, e.getMessage()), e);
    }
  }

  private static void checkCall(Call call) {
    checkArgument(
        call.stepName().isEmpty() ? !call.effectKey().isEmpty() : !call.taskId().isEmpty(),
        "a record needs effect_key, or task_id and step_name");
    checkArgument(
        call.effectKey().isEmpty() || EffectKeys.isWellFormed(call.effectKey()),
        "effect_key=%s is not one of Baton's",
        call.effectKey());
    checkArgument(
        call.effectKey().isEmpty()
            || call.taskId().isEmpty()
            || EffectKeys.getSlot(call.effectKey()) == TaskHash.computeSlot(call.taskId()),
        "effect_key=%s does not belong to task_id=%s",
        call.effectKey(),
        call.taskId());
    checkArgument(
        Set.of("succeeded", "declined", "not_applied").contains(call.getOutcome()),
        "outcome must be succeeded, declined or not_applied");
  }
}
