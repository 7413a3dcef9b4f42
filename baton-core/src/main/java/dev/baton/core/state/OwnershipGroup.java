package dev.baton.core.state;

import dev.baton.core.memory.IntList;
import dev.baton.protocol.GroupRecord;
import dev.baton.protocol.TaskType;
import java.util.AbstractList;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** The tasks of one type, version and slot range, which share an owner and an epoch. */
public final class OwnershipGroup {
  private final IntList runnableTaskNumbers = new IntList();
  private final TaskMemory memory;

  /** By which tasks refer to this group. */
  final int number;

  GroupRecord record;
  int taskCount;

  /** Caches {@link #getArchivedRecord}, or is null. */
  @Nullable GroupRecord archivedRecord;

  OwnershipGroup(GroupRecord record, TaskMemory memory, int number) {
    this.record = record;
    this.memory = memory;
    this.number = number;
  }

  public GroupRecord getRecord() {
    return record;
  }

  public TaskType getType() {
    return record.getId().getType();
  }

  public long getEpoch() {
    return record.getEpoch();
  }

  public int getTaskCount() {
    return taskCount;
  }

  public boolean isEmpty() {
    return taskCount == 0;
  }

  /** Returns a view of the tasks that a new owner must load at once, in no particular order. */
  public Collection<Task> getRunnableTasks() {
    return new AbstractList<>() {
      @Override
      public Task get(int index) {
        return memory.getTask(runnableTaskNumbers.get(index));
      }

      @Override
      public int size() {
        return runnableTaskNumbers.size();
      }
    };
  }

  /** Returns the record that a finished task keeps. */
  GroupRecord getArchivedRecord() {
    if (archivedRecord == null) {
      archivedRecord = record.toBuilder().clearId().build();
    }
    return archivedRecord;
  }

  /** A task stores its position in the list, so a change touches at most one other task. */
  void setRunnable(Task task, boolean isRunnable) {
    int position = task.getInt(TaskRecord.RUNNABLE_POSITION);
    if (isRunnable && position == 0) {
      runnableTaskNumbers.add(task.number);
      task.putInt(TaskRecord.RUNNABLE_POSITION, runnableTaskNumbers.size());
    } else if (!isRunnable && position != 0) {
      int lastNumber = runnableTaskNumbers.removeLast();
      if (lastNumber != task.number) {
        runnableTaskNumbers.set(position - 1, lastNumber);
        memory.tasks.putInt(lastNumber, TaskRecord.RUNNABLE_POSITION, position);
      }
      task.putInt(TaskRecord.RUNNABLE_POSITION, 0);
    }
  }
}
