package dev.baton.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.baton.core.port.ShardSettings;
import dev.baton.core.port.WorkerSession;
import dev.baton.core.state.ShardState;
import dev.baton.core.state.Task;
import dev.baton.core.state.TaskTable;
import dev.baton.protocol.ExecutionId;
import dev.baton.protocol.Hello;
import dev.baton.protocol.ServerMessage;
import dev.baton.protocol.TaskHistory;
import dev.baton.protocol.TaskNotification;
import dev.baton.protocol.TaskType;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Warms up the new workers of a follower's region. They replay sample tasks that they do not own,
 * so that their code is compiled before a handover or a takeover. See journal/region-return.md.
 */
final class SampleSender {
  /** Shared by all of the shard's workers, so the server's cost does not grow with their count. */
  static final long SAMPLE_INTERVAL_NANOS = MILLISECONDS.toNanos(10);

  private static final long FIRST_INTERVAL_NANOS = MILLISECONDS.toNanos(400);

  static final long REPLAY_TIMEOUT_NANOS = SECONDS.toNanos(3);
  private static final long MAX_WARM_UP_NANOS = SECONDS.toNanos(10);

  /** A shard with few tasks needs little warm-up. */
  static final int TASKS_PER_SAMPLE = 16;

  /** The default 24 shards together exceed the optimizing compiler's threshold of 5,000 calls. */
  private static final int MAX_SAMPLE_COUNT = 256;

  private static final int MAX_SAMPLE_BYTES = 256 << 10;

  private static final class WarmUp {
    final WorkerSession session;
    int sampleCount;
    long startedAtNanos;
    long sentAtNanos;
    @Nullable ExecutionId openSample;

    WarmUp(WorkerSession session) {
      this.session = session;
    }
  }

  private final Deque<WarmUp> warmUps = new ArrayDeque<>();
  private final ShardSettings settings;
  private final HistoryLoader historyLoader;
  private Set<WorkerSession> knownSessions = Set.of();
  private long lastSampleNanos;

  /** Outlives a session, so that a sample that crashes a worker is not sent to its successor. */
  private int cursor;

  SampleSender(ShardSettings settings, HistoryLoader historyLoader, long nowNanos) {
    this.settings = settings;
    this.historyLoader = historyLoader;
    lastSampleNanos = nowNanos;
  }

  void setWorkers(List<? extends WorkerSession> sessions) {
    for (WorkerSession session : sessions) {
      Hello hello = session.getHello();
      if (!knownSessions.contains(session)
          && hello.getReplaysSamples()
          && hello.getRegion().equals(settings.region())) {
        warmUps.add(new WarmUp(session));
      }
    }
    knownSessions = Set.copyOf(sessions);
    warmUps.removeIf(warmUp -> !knownSessions.contains(warmUp.session));
  }

  boolean isActive() {
    return !warmUps.isEmpty();
  }

  void stopWarmUps() {
    while (!warmUps.isEmpty()) {
      discardSample(warmUps.remove());
    }
  }

  /** Serves the workers round-robin. Each replays one sample of this shard at a time. */
  void sendSampleIfDue(ShardState state, long nowNanos) {
    if (warmUps.isEmpty() || nowNanos - lastSampleNanos < SAMPLE_INTERVAL_NANOS) {
      return;
    }
    lastSampleNanos = nowNanos;
    WarmUp warmUp = warmUps.remove();
    if (warmUp.sampleCount == 0) {
      warmUp.startedAtNanos = nowNanos;
    }
    TaskTable tasks = state.getTasks();
    boolean isFinished =
        warmUp.openSample == null
            ? warmUp.sampleCount
                >= Math.min(tasks.getLiveTaskCount() / TASKS_PER_SAMPLE, MAX_SAMPLE_COUNT)
            : nowNanos - warmUp.sentAtNanos >= REPLAY_TIMEOUT_NANOS;
    if (isFinished || nowNanos - warmUp.startedAtNanos >= MAX_WARM_UP_NANOS) {
      discardSample(warmUp);
      return;
    }
    warmUps.add(warmUp);
    if (warmUp.openSample == null
        && (warmUp.sampleCount == 0
            || nowNanos - warmUp.sentAtNanos >= FIRST_INTERVAL_NANOS / warmUp.sampleCount)) {
      warmUp.sampleCount++;
      warmUp.sentAtNanos = nowNanos;
      warmUp.openSample = selectSample(tasks, warmUp.session.getHello());
      sendNotification(warmUp, TaskNotification.newBuilder().setWake(true));
    }
  }

  /** Sends no events unless {@code sample} is the open one of {@code session}. */
  void answerLoad(ShardState state, WorkerSession session, ExecutionId sample) {
    Runnable refusal =
        () -> {
          HistoryLoader.sendHistory(session, TaskHistory.newBuilder().setExecution(sample));
          finishSample(session, sample);
        };
    Task task = state.getTasks().findLiveTask(sample.getTaskId());
    if (task == null
        || task.getInstance() != sample.getInstance()
        || findWarmUp(session, sample) == null) {
      refusal.run();
    } else {
      historyLoader.loadHistory(
          state, session, TaskHistory.newBuilder().setExecution(sample), refusal);
    }
  }

  void finishSample(WorkerSession session, ExecutionId sample) {
    WarmUp warmUp = findWarmUp(session, sample);
    if (warmUp != null) {
      discardSample(warmUp);
    }
  }

  private @Nullable WarmUp findWarmUp(WorkerSession session, ExecutionId sample) {
    return warmUps.stream()
        .filter(
            warmUp -> warmUp.session.equals(session) && Objects.equals(sample, warmUp.openSample))
        .findAny()
        .orElse(null);
  }

  private @Nullable ExecutionId selectSample(TaskTable tasks, Hello hello) {
    for (int visitedCount = 0; visitedCount < TASKS_PER_SAMPLE; visitedCount++) {
      Task task = tasks.sampleLiveTask(cursor++);
      if (task != null && isEligible(task, hello)) {
        return ExecutionId.newBuilder()
            .setShard(settings.shard())
            .setTaskId(task.getId())
            .setInstance(task.getInstance())
            .build();
      }
    }
    return null;
  }

  /** The replay of a blocked task runs only code that its owner has already run. */
  private static boolean isEligible(Task task, Hello hello) {
    TaskType type = task.getGroup().getType();
    return task.isActive()
        && task.getProgress().getBlocked()
        && task.getProgress().getHistoryBytes() <= MAX_SAMPLE_BYTES
        && hello.getTaskTypesList().contains(type);
  }

  private static void discardSample(WarmUp warmUp) {
    sendNotification(warmUp, TaskNotification.newBuilder().setDiscard(true));
    warmUp.openSample = null;
  }

  private static void sendNotification(WarmUp warmUp, TaskNotification.Builder notification) {
    if (warmUp.openSample != null) {
      notification.setExecution(warmUp.openSample);
      warmUp.session.sendMessage(ServerMessage.newBuilder().setNotification(notification).build());
    }
  }
}
