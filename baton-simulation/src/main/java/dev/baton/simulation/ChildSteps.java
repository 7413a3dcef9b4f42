package dev.baton.simulation;

import static dev.baton.protocol.StepKind.STEP_KIND_CHILD;
import static dev.baton.protocol.StepKind.STEP_KIND_SEND_SIGNAL;

import com.google.protobuf.ByteString;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepResult;
import dev.baton.protocol.TaskSpecification;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** The steps with which a {@link TaskProgram} reaches other tasks. */
final class ChildSteps {
  private static final String ID_PREFIX = "child";
  private static final int MAX_DEPTH = 2;

  private ChildSteps() {}

  static boolean isChild(String taskId) {
    return taskId.startsWith(ID_PREFIX);
  }

  /** Returns whether a task of this ID reports at its completion that it has no compensations. */
  static boolean hasNoCompensations(String taskId) {
    return isChild(taskId) && taskId.hashCode() % 4 == 0;
  }

  /** Adds children to some stages, each with signals before, during and after its run. */
  static void addSteps(String taskId, List<List<StepDefinition>> stages) {
    var random = new SplittableRandom(~taskId.hashCode());
    int depth = isChild(taskId) ? Character.digit(taskId.charAt(ID_PREFIX.length()), 10) : 0;
    if (TaskProgram.isOldTask(taskId) || depth == MAX_DEPTH || random.nextInt(5) > 0) {
      return;
    }
    do {
      List<StepDefinition> stage = stages.get(random.nextInt(stages.size() - 1));
      String childId =
          ID_PREFIX + (depth + 1) + "-" + HexFormat.of().toHexDigits(random.nextLong());
      // The child does not exist yet, and a late copy must not reach it.
      stages.getFirst().add(buildSignal(childId, "early"));
      stage.add(
          StepDefinition.newBuilder()
              .setKind(STEP_KIND_CHILD)
              .setTargetTaskId(childId)
              .setChild(
                  TaskSpecification.newBuilder()
                      .setType(ModelWorker.TASK_TYPE.getName())
                      .setInput(ByteString.copyFromUtf8("null")))
              .build());
      stage.add(buildSignal(childId, "first"));
      stage.add(buildSignal(childId, "second"));
      // The child has finished by then, and refuses this one.
      stages.getLast().add(buildSignal(childId, "late"));
    } while (random.nextBoolean());
  }

  /** Returns the compensations of the completed children among {@code steps}. */
  static List<StepDefinition> listCompensations(
      List<StepDefinition> steps, Map<Integer, StepResult> results) {
    return IntStream.range(0, steps.size())
        .filter(
            index ->
                results
                    .getOrDefault(index, StepResult.getDefaultInstance())
                    .getChild()
                    .getCompensable())
        .mapToObj(index -> steps.get(index).toBuilder().clearChild().setCompensation(true).build())
        .toList();
  }

  private static StepDefinition buildSignal(String taskId, String name) {
    return StepDefinition.newBuilder()
        .setKind(STEP_KIND_SEND_SIGNAL)
        .setTargetTaskId(taskId)
        .setSignalName(name)
        .setSignalValue(ByteString.copyFromUtf8("null"))
        .build();
  }
}
