package dev.baton.benchmarks.datapath;

import static dev.baton.protocol.StepKind.STEP_KIND_EFFECT;
import static dev.baton.protocol.StepKind.STEP_KIND_SIGNAL;
import static dev.baton.protocol.StepKind.STEP_KIND_SLEEP;

import dev.baton.protocol.StepKind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** The steps of one task: 5 to 30 calls, with sleeps and signal waits that fill its duration. */
final class TaskScript {
  /**
   * A sleep or a signal wait that ends at {@code endMillis}, or {@code stepCount} parallel calls.
   */
  record Stage(StepKind kind, int stepCount, long endMillis) {}

  final Deque<Stage> stages = new ArrayDeque<>();
  int stepCount;
  int completedStepCount;

  TaskScript(Random random, long startMillis, long endMillis) {
    int callCount = 5 + (int) (26 * Math.pow(random.nextDouble(), 1.5));
    int signalOrSleepCount = Math.max(1, (int) Math.round(0.3 * callCount));
    List<Integer> waitIndexes = new ArrayList<>(IntStream.range(1, callCount).boxed().toList());
    Collections.shuffle(waitIndexes, random);
    waitIndexes = waitIndexes.subList(0, signalOrSleepCount);
    int waitCount = 0;
    for (int callIndex = 0; callIndex < callCount; callIndex++) {
      int parallelCount = 1;
      if (waitIndexes.contains(callIndex)) {
        long waitEndMillis =
            startMillis + (endMillis - startMillis) * ++waitCount / signalOrSleepCount;
        stages.add(
            new Stage(
                random.nextInt(3) == 0 ? STEP_KIND_SIGNAL : STEP_KIND_SLEEP, 1, waitEndMillis));
      } else if (callIndex > 0 && random.nextInt(7) < 2) {
        parallelCount += stages.removeLast().stepCount();
      }
      stages.add(new Stage(STEP_KIND_EFFECT, parallelCount, 0));
    }
  }
}
