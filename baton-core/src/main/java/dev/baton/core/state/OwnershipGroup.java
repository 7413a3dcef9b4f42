package dev.baton.core.state;

import dev.baton.protocol.GroupRecord;
import dev.baton.protocol.TaskType;
import java.util.Collection;

/** The tasks of one type, version and slot range, which share an owner and an epoch. */
public final class OwnershipGroup {
  final IntrusiveSet<Task> runnableTasks = new IntrusiveSet<>();
  GroupRecord record;
  int taskCount;

  OwnershipGroup(GroupRecord record) {
    this.record = record;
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

  /** Returns the tasks that a new owner must load at once. */
  public Collection<Task> getRunnableTasks() {
    return runnableTasks.getElements();
  }
}
