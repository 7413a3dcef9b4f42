package dev.baton.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.GroupRecord;
import dev.baton.protocol.TaskHeader;
import dev.baton.protocol.TaskProgress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class TaskIndexTest {
  /** "Aa" and "BB" have the same hash code. */
  @ParameterizedTest
  @ValueSource(strings = {"BB", "other"})
  void findsTheSameTasksAsAMapThroughRandomChanges(String oneBitText) {
    var random = new Random(1);
    var index = new TaskIndex();
    Map<String, Task> expected = new HashMap<>();

    for (int step = 0; step < 5_000; step++) {
      String taskId =
          Integer.toBinaryString(random.nextInt(500)).replace("0", "Aa").replace("1", oneBitText);
      index.prefetchTasks(List.of(taskId, ""));
      Task task = expected.remove(taskId);
      assertThat(index.findTask(taskId)).isSameAs(task);

      if (task == null) {
        task =
            new Task(
                TaskHeader.newBuilder().setTaskId(taskId).build(),
                TaskProgress.getDefaultInstance(),
                new OwnershipGroup(GroupRecord.getDefaultInstance()));
        expected.put(taskId, task);
        index.addTask(task);
      } else {
        index.removeTask(task);
      }
      assertThat(index.getTaskCount()).isEqualTo(expected.size());
    }
  }
}
