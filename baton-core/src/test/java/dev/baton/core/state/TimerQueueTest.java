package dev.baton.core.state;

import static dev.baton.core.memory.RecordPool.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.state.TimerQueue.Timer;
import dev.baton.protocol.wire.Slice;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class TimerQueueTest {
  private static final int STEP_COUNT = 100;

  /** The intervals reach the first level, the second, and beyond a turn of the second. */
  @ParameterizedTest
  @ValueSource(longs = {40, 30_000, 1_500_000, 100_000_000})
  void listsTheDueTimersInOrderThroughRandomChanges(long maxIntervalMillis) {
    var random = new Random(1);
    TaskMemory memory = TaskMemory.createForShard();
    var queue = new TimerQueue(memory);
    Task task = Task.allocateTask(memory, Slice.EMPTY);
    int[] numbers = new int[STEP_COUNT];
    long[] dueTimes = new long[STEP_COUNT];
    Arrays.fill(numbers, NONE);
    Arrays.fill(dueTimes, Long.MAX_VALUE);
    long nowMillis = 1_800_000_000_000L;

    for (int round = 0; round < 5_000; round++) {
      nowMillis += random.nextLong(maxIntervalMillis);
      int step = random.nextInt(STEP_COUNT);
      dueTimes[step] =
          random.nextInt(5) == 0
              ? Long.MAX_VALUE
              : nowMillis + random.nextLong(-10, 100) * maxIntervalMillis;
      numbers[step] = queue.replaceTimer(numbers[step], dueTimes[step], task, step);
      queue.advanceWheel(nowMillis);

      // Only a leader lists the timers.
      if (round % 100 < 50) {
        assertThat(List.copyOf(queue.listDueTimers(nowMillis)))
            .isEqualTo(listDueTimers(task, dueTimes, nowMillis));
      }
    }
  }

  private static List<Timer> listDueTimers(Task task, long[] dueTimes, long nowMillis) {
    return IntStream.range(0, STEP_COUNT)
        .filter(step -> dueTimes[step] <= nowMillis)
        .mapToObj(step -> new Timer(dueTimes[step], task, step))
        .sorted(Comparator.comparingLong(Timer::getDueAtMillis))
        .toList();
  }
}
