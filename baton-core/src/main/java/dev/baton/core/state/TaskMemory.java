package dev.baton.core.state;

import static java.util.Objects.requireNonNull;

import dev.baton.core.memory.BlobPool;
import dev.baton.core.memory.IntList;
import dev.baton.core.memory.RecordPool;
import dev.baton.protocol.GroupRecord;
import dev.baton.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The records of a shard's tasks, which are confined to its thread, or of one task that has been
 * read from the store. See journal/flat-state.md.
 */
final class TaskMemory {
  final RecordPool tasks;
  final BlobPool blobs = new BlobPool();

  /** Valid until the next record is encoded or loaded. */
  final WireWriter scratch = new WireWriter();

  /** The sum over the tasks that are not archived. */
  long liveHistoryBytes;

  /** Counts the changes of all open steps, so that a view can tell at once that it is current. */
  long stepChangeCount;

  private final List<@Nullable OwnershipGroup> groupsByNumber = new ArrayList<>();
  private final IntList freeGroupNumbers = new IntList();

  private TaskMemory(int maxPageBytes) {
    tasks = new RecordPool(TaskRecord.SIZE_BYTES, maxPageBytes);

    addGroup(GroupRecord.getDefaultInstance());
  }

  static TaskMemory createForShard() {
    return new TaskMemory(64 << 10);
  }

  static TaskMemory createForOneTask() {
    return new TaskMemory(0);
  }

  Task getTask(int number) {
    return new Task(this, number);
  }

  /** Returns a group without a type for {@link RecordPool#NONE}. */
  OwnershipGroup getGroup(int number) {
    return requireNonNull(groupsByNumber.get(number));
  }

  OwnershipGroup addGroup(GroupRecord record) {
    if (freeGroupNumbers.isEmpty()) {
      freeGroupNumbers.add(groupsByNumber.size());
      groupsByNumber.add(null);
    }
    var group = new OwnershipGroup(record, this, freeGroupNumbers.removeLast());
    groupsByNumber.set(group.number, group);
    return group;
  }

  /** No task may refer to {@code group}. */
  void removeGroup(OwnershipGroup group) {
    groupsByNumber.set(group.number, null);
    freeGroupNumbers.add(group.number);
  }
}
