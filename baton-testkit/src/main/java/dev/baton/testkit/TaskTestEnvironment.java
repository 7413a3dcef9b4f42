package dev.baton.testkit;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.baton.core.schedule.Schedules;
import dev.baton.protocol.Command;
import dev.baton.protocol.DeleteSchedule;
import dev.baton.protocol.ListTasks;
import dev.baton.protocol.Query;
import dev.baton.protocol.StartTask;
import dev.baton.protocol.TaskPage;
import dev.baton.protocol.TaskSpecification;
import dev.baton.protocol.WorkerMessage;
import dev.baton.protocol.plan.Plan;
import dev.baton.protocol.plan.PlanParser;
import dev.baton.sdk.Schedule;
import dev.baton.sdk.StartOptions;
import dev.baton.sdk.TaskDefinition;
import dev.baton.sdk.runtime.Payloads;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;

/**
 * Runs task code against the real shard logic and worker runtime, with stubbed providers and a
 * simulated clock. Time passes only in {@link #advanceTime} and while a {@link TestTask} is
 * awaited. Use it from one thread.
 *
 * <pre>{@code
 * try (var environment = new TaskTestEnvironment()) {
 *   environment.addProvider("card").stubReply("POST /captures", StubReply.succeedWith(receipt));
 *   environment.deployTaskType("pay", 1, Order.class, new PayOrder());
 *   assertEquals(receipt, environment.startTask("order-1", "pay", order).awaitResult(Receipt.class));
 * }
 * }</pre>
 */
public final class TaskTestEnvironment implements AutoCloseable {
  private final SimulatedClock clock;
  private final StubGateway gateway;
  private final SimulatedShard shard;

  public TaskTestEnvironment() {
    this(Instant.parse("2030-01-01T00:00:00Z"));
  }

  public TaskTestEnvironment(Instant startTime) {
    clock = new SimulatedClock(startTime);
    gateway = new StubGateway(clock, this::receiveWebhook);
    shard = new SimulatedShard(clock, gateway);
  }

  /** Adds a provider that deduplicates by idempotency key. */
  @CanIgnoreReturnValue
  public StubProvider addProvider(String name) {
    return addProvider(name, ProviderGuarantee.DEDUPLICATION);
  }

  @CanIgnoreReturnValue
  public StubProvider addProvider(String name, ProviderGuarantee guarantee) {
    return gateway.addProvider(name, guarantee);
  }

  /** Adds or replaces the code of one type version. Running tasks are replayed by a new worker. */
  public <I> void deployTaskType(
      String type, int version, Class<I> inputType, TaskDefinition<I, ?> definition) {
    shard.deployWorker(shard.getRegistry().withTaskType(type, version, inputType, definition));
  }

  /** Starts a task, and runs it until it first waits. */
  @CanIgnoreReturnValue
  public TestTask startTask(String taskId, String type, Object input) {
    return startTask(taskId, type, input, StartOptions.DEFAULT);
  }

  @CanIgnoreReturnValue
  public TestTask startTask(String taskId, String type, Object input, StartOptions options) {
    shard.executeCommand(
        Command.newBuilder().setStartTask(buildStart(taskId, type, input, options)));
    return new TestTask(shard, taskId);
  }

  /** Creates or replaces a schedule, whose tasks start while time advances. */
  public void putSchedule(String scheduleId, Schedule schedule, String type, Object input) {
    putSchedule(scheduleId, schedule, type, input, StartOptions.DEFAULT);
  }

  public void putSchedule(
      String scheduleId, Schedule schedule, String type, Object input, StartOptions options) {
    shard.executeCommand(
        Command.newBuilder()
            .setPutSchedule(
                Schedules.buildDefinition(
                    buildStart(scheduleId, type, input, options),
                    schedule.getTiming(),
                    schedule.allowsOverlap())));
  }

  public void deleteSchedule(String scheduleId) {
    shard.executeCommand(
        Command.newBuilder()
            .setDeleteSchedule(DeleteSchedule.newBuilder().setScheduleId(scheduleId)));
  }

  /** Returns the tasks that the schedule has started, in the order of their due times. */
  public List<TestTask> listScheduledTasks(String scheduleId) {
    ListTasks.Builder listing = ListTasks.newBuilder().setLimit(Integer.MAX_VALUE);
    listing.getFilterBuilder().putLabels(Schedules.LABEL_KEY, scheduleId);
    Set<String> taskIds = new TreeSet<>();
    do {
      TaskPage page = shard.executeQuery(Query.newBuilder().setListTasks(listing)).getTasks();
      page.getTasksList().forEach(task -> taskIds.add(task.getTaskId()));
      listing.setAfter(page.getNextCursor());
    } while (!listing.getAfter().isEmpty());
    return taskIds.stream().map(taskId -> new TestTask(shard, taskId)).toList();
  }

  private static StartTask buildStart(
      String taskId, String type, Object input, StartOptions options) {
    TaskSpecification.Builder specification =
        TaskSpecification.newBuilder().setType(type).setInput(Payloads.encodeInput(type, input));
    // The shard only compares digests, so the value itself can serve as one.
    ByteString digest = specification.build().toByteString();
    specification.setTypeVersion(options.typeVersion()).putAllLabels(options.labels());
    Plan.annotateSpecification(specification, PlanParser::parsePlan);
    if (options.timeout() != null) {
      specification.setTimeoutMillis(options.timeout().toMillis());
    }
    return StartTask.newBuilder()
        .setTaskId(taskId)
        .setSpecification(specification)
        .setDigest(digest)
        .build();
  }

  public Instant getCurrentTime() {
    return clock.instant();
  }

  public void advanceTime(Duration duration) {
    shard.runUntil(() -> false, duration);
  }

  /** Returns the effects that succeeded at any provider, in order and after deduplication. */
  public List<StubCall> getAppliedEffects() {
    return gateway.getAppliedEffects();
  }

  /** Replaces the worker, so that every task continues by replay under a new epoch. */
  public void forceTakeover() {
    shard.deployWorker(shard.getRegistry());
  }

  /** Gives the worker a new session and its tasks a new epoch, as after a pause. */
  void reconnectWorker() {
    shard.reconnectWorker();
  }

  /** Rewrites what the worker sends, to imitate another release. */
  void setMessageFilter(UnaryOperator<WorkerMessage> filter) {
    shard.setMessageFilter(filter);
  }

  void evictTasks() {
    shard.evictTasks();
  }

  /** From now on, forces a takeover whenever a task has scheduled steps and waits. */
  public void forceTakeoverAtEveryStep() {
    shard.replaceWorkerAfterEveryUpdate();
  }

  /** From now on, loses the reply to the first attempt of every effect. */
  public void forceUnknownOutcomeAtEveryEffect() {
    gateway.loseFirstReplies();
  }

  @Override
  public void close() {
    shard.close();
  }

  private void receiveWebhook(String taskId, String effectKey, StubReply outcome) {
    new TestTask(shard, taskId).receiveWebhook(effectKey, outcome);
  }
}
