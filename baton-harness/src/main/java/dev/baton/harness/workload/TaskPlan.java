package dev.baton.harness.workload;

import static com.google.common.base.Preconditions.checkArgument;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.Locale;

/** The steps of a task. Each is packed into an int, because millions of plans are live at once. */
public final class TaskPlan {
  /** The wait of a signal that only a signal burst sends. */
  public static final int WITHHELD_SIGNAL_MILLIS = (1 << 29) - 1;

  public static final String TASK_ID_PREFIX = "trip-";

  private static final int KIND_BITS = 2;
  private static final StepKind[] KINDS = StepKind.values();

  /** A {@code PARALLEL_CALL} starts together with the call before it. */
  public enum StepKind {
    CALL(0),
    PARALLEL_CALL(1),
    SLEEP(2),
    SIGNAL(3);

    private final int code;
    private final String namePrefix = name().toLowerCase(Locale.ROOT) + "-";

    StepKind(int code) {
      this.code = code;
    }
  }

  private final int[] steps;

  private TaskPlan(int[] steps) {
    checkArgument(steps.length <= Long.SIZE, "stepCount=%s exceeds a 64-bit mask", steps.length);
    this.steps = steps;
  }

  public int getStepCount() {
    return steps.length;
  }

  public StepKind getKind(int stepIndex) {
    return KINDS[steps[stepIndex] & ((1 << KIND_BITS) - 1)];
  }

  public boolean isCall(int stepIndex) {
    return getKind(stepIndex) == StepKind.CALL || getKind(stepIndex) == StepKind.PARALLEL_CALL;
  }

  /** Returns the exclusive end of the stage: the steps that start together with this one. */
  public int findStageEnd(int stepIndex) {
    int end = stepIndex + 1;
    while (end < steps.length && getKind(end) == StepKind.PARALLEL_CALL) {
      end++;
    }
    return end;
  }

  public int getProviderIndex(int stepIndex) {
    return steps[stepIndex] >>> KIND_BITS;
  }

  /** Returns a sleep's duration, or how long the client waits before it sends a signal. */
  public int getWaitMillis(int stepIndex) {
    return steps[stepIndex] >>> KIND_BITS;
  }

  /** Returns the step's name, which is also the name of the signal that it awaits. */
  public String getStepName(int stepIndex) {
    return getKind(stepIndex).namePrefix + stepIndex;
  }

  public static String formatTaskId(int taskIndex) {
    return TASK_ID_PREFIX + taskIndex;
  }

  /** Returns the index in a task ID or step name. */
  public static int parseIndex(String name) {
    return Integer.parseInt(name, name.lastIndexOf('-') + 1, name.length(), 10);
  }

  public void writeTo(ByteBuffer buffer) {
    buffer.put((byte) steps.length);
    for (int step : steps) {
      buffer.putInt(step);
    }
  }

  public static TaskPlan readFrom(ByteBuffer buffer) {
    int[] steps = new int[buffer.get()];
    for (int stepIndex = 0; stepIndex < steps.length; stepIndex++) {
      steps[stepIndex] = buffer.getInt();
    }
    return new TaskPlan(steps);
  }

  /** Appends steps in order. */
  public static final class Builder {
    private final IntArrayList steps = new IntArrayList();

    /** Adds a step; {@code argument} is a call's provider index or a wait's milliseconds. */
    public Builder addStep(StepKind kind, int argument) {
      steps.add((argument << KIND_BITS) | kind.code);
      return this;
    }

    Builder copySteps(TaskPlan plan, int firstStepIndex) {
      steps.addElements(
          steps.size(), plan.steps, firstStepIndex, plan.steps.length - firstStepIndex);
      return this;
    }

    public TaskPlan build() {
      return new TaskPlan(steps.toIntArray());
    }
  }
}
