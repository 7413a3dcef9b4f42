package dev.baton.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

final class TimerQueueTest {
  @Test
  void listsTheDueTimersInOrderThroughRandomChanges() {
    var random = new Random(1);
    var queue = new TimerQueue();
    Task task = Task.createExpiredTask(ByteString.EMPTY);
    List<TimerQueue.Timer> timers = new ArrayList<>();

    for (int index = 0; index < 2_000; index++) {
      long nowMillis = 40L * index;
      timers.add(queue.addTimer(nowMillis + random.nextInt(-2_000, 8_000), task, index));
      while (timers.size() > 20 + random.nextInt(60)) {
        queue.removeTimer(timers.remove(random.nextInt(timers.size())));
      }

      Predicate<TimerQueue.Timer> isDue = timer -> timer.getDueAtMillis() <= nowMillis;
      assertThat(List.copyOf(queue.listDueTimers(nowMillis)))
          .isEqualTo(
              timers.stream()
                  .filter(isDue)
                  .sorted(Comparator.comparingLong(TimerQueue.Timer::getDueAtMillis))
                  .toList());
    }
  }
}
