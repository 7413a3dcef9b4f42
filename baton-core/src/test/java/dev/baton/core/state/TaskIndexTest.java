package dev.baton.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.baton.protocol.TaskHash;
import dev.baton.protocol.TaskHeader;
import dev.baton.protocol.wire.Slice;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class TaskIndexTest {
  private final TaskMemory memory = TaskMemory.createForShard();
  private final TaskIndex index = new TaskIndex(memory);
  private final Map<String, Task> expected = new HashMap<>();

  /** With a mask, most IDs exceed the limit of probes. */
  @ParameterizedTest
  @ValueSource(ints = {0, 0x3ff})
  void findsAndListsTheSameTasksAsAMapThroughRandomChanges(int zeroBitMask) {
    var random = new Random(1);
    List<String> taskIds =
        IntStream.iterate(0, number -> number + 1)
            .mapToObj(Integer::toString)
            .filter(taskId -> (TaskHash.computeSlot(taskId) & zeroBitMask) == 0)
            .limit(1_200)
            .toList();

    for (int step = 1; step <= 5_000; step++) {
      String taskId = taskIds.get(random.nextInt(taskIds.size()));
      index.prefetchTasks(List.of(new TaskKey(taskId), new TaskKey("")));
      Task task = expected.remove(taskId);
      assertThat(index.findTask(new TaskKey(taskId))).isEqualTo(task);

      if (task == null) {
        addTask(taskId, step);
      } else {
        index.removeTask(task);
      }
      assertThat(index.getTaskCount()).isEqualTo(expected.size());
    }

    assertThat(index.streamTasks()).containsExactlyInAnyOrderElementsOf(expected.values());
    expected.forEach(
        (taskId, task) -> assertThat(index.listTasks(TaskHash.computeSlot(taskId))).contains(task));
    for (long fromHash : List.of(0L, 1L << 30, 3L << 30)) {
      assertThat(Lists.newArrayList(index.iterateHashes(fromHash)))
          .isEqualTo(
              expected.keySet().stream()
                  .map(taskId -> Integer.toUnsignedLong(TaskHash.computeSlot(taskId)))
                  .filter(hash -> hash >= fromHash)
                  .distinct()
                  .sorted()
                  .toList());
    }
  }

  private void addTask(String taskId, long instance) {
    TaskHeader header = TaskHeader.newBuilder().setTaskId(taskId).setInstance(instance).build();
    Task task = Task.allocateTask(memory, Slice.encodeMessage(header));
    expected.put(taskId, task);
    index.addTask(task);
  }
}
