package dev.baton.core.state;

import static dev.baton.core.memory.RecordPool.NONE;
import static dev.baton.core.state.TaskRecord.EARLIER_STEPS_ADDRESS;
import static dev.baton.core.state.TaskRecord.LATEST_STEP_ADDRESS;

import dev.baton.core.memory.BlobPool;
import dev.baton.core.memory.RecordPool;

/**
 * The addresses of a task's open steps. The task's record has that of the step that was opened
 * last, while it is open. Most tasks have no other, and the others are in a blob of pairs of an
 * index and an address, in step order.
 */
final class StepList {
  private static final int PAIR_BYTES = 2 * Integer.BYTES;

  private StepList() {}

  static int countSteps(Task task) {
    return countEarlierSteps(task) + (task.getInt(LATEST_STEP_ADDRESS) == NONE ? 0 : 1);
  }

  static int countEarlierSteps(Task task) {
    return task.memory.blobs.getLength(task.getInt(EARLIER_STEPS_ADDRESS)) / PAIR_BYTES;
  }

  /** Returns the index of the open step at {@code position}. The latest step is the last. */
  static int getStepIndex(Task task, int position) {
    return position < countEarlierSteps(task)
        ? task.memory.blobs.getInt(task.getInt(EARLIER_STEPS_ADDRESS), position * PAIR_BYTES)
        : task.memory.blobs.getInt(task.getInt(LATEST_STEP_ADDRESS), OpenStep.INDEX);
  }

  /** Returns {@link RecordPool#NONE} if the step is not open. */
  static int findAddress(Task task, int stepIndex) {
    if (isLatestStep(task, stepIndex)) {
      return task.getInt(LATEST_STEP_ADDRESS);
    }
    int offset = findPairOffset(task, stepIndex);
    return offset < 0
        ? NONE
        : task.memory.blobs.getInt(task.getInt(EARLIER_STEPS_ADDRESS), offset + Integer.BYTES);
  }

  /** The step must follow all open ones. */
  static void addLatestStep(Task task, int address) {
    int previousAddress = task.getInt(LATEST_STEP_ADDRESS);
    if (previousAddress != NONE) {
      addEarlierStep(task, previousAddress);
    }
    task.putInt(LATEST_STEP_ADDRESS, address);
  }

  /** The step must follow all open ones but the latest. */
  static void addEarlierStep(Task task, int address) {
    BlobPool blobs = task.memory.blobs;
    int offset = countEarlierSteps(task) * PAIR_BYTES;
    int pairs = blobs.resizeBlob(task.getInt(EARLIER_STEPS_ADDRESS), offset + PAIR_BYTES);
    blobs.putInt(pairs, offset, blobs.getInt(address, OpenStep.INDEX));
    blobs.putInt(pairs, offset + Integer.BYTES, address);
    task.putInt(EARLIER_STEPS_ADDRESS, pairs);
  }

  /** Records that a step has moved, or with {@link RecordPool#NONE} that it has closed. */
  static void replaceAddress(Task task, int stepIndex, int oldAddress, int newAddress) {
    if (task.getInt(LATEST_STEP_ADDRESS) == oldAddress) {
      task.putInt(LATEST_STEP_ADDRESS, newAddress);
      return;
    }
    BlobPool blobs = task.memory.blobs;
    int pairs = task.getInt(EARLIER_STEPS_ADDRESS);
    int offset = findPairOffset(task, stepIndex);
    if (newAddress == NONE) {
      task.putInt(EARLIER_STEPS_ADDRESS, blobs.removeRange(pairs, offset, PAIR_BYTES));
    } else {
      blobs.putInt(pairs, offset + Integer.BYTES, newAddress);
    }
  }

  static boolean isLatestStep(Task task, int stepIndex) {
    int address = task.getInt(LATEST_STEP_ADDRESS);
    return address != NONE && task.memory.blobs.getInt(address, OpenStep.INDEX) == stepIndex;
  }

  private static int findPairOffset(Task task, int stepIndex) {
    int pairs = task.getInt(EARLIER_STEPS_ADDRESS);
    for (int low = 0, high = countEarlierSteps(task) - 1; low <= high; ) {
      int middle = (low + high) >>> 1;
      int middleIndex = task.memory.blobs.getInt(pairs, middle * PAIR_BYTES);
      if (middleIndex == stepIndex) {
        return middle * PAIR_BYTES;
      }
      if (middleIndex < stepIndex) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return -1;
  }
}
