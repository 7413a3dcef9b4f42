package dev.baton.benchmarks.features;

import dev.baton.harness.system.ManagedProcess;
import java.util.HashSet;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;

/** Times what may depend on the number of stored tasks: lookups, listings and restarts. */
final class TaskCountBenchmark {
  private static final int READ_COUNT = 10_000;

  /** The tasks with which the cluster is filled. Each has one step. */
  enum Population {
    FINISHED("completed", "{\"name\":\"delay\",\"sleep_ms\":0}"),
    LIVE("running", TaskShape.formatSignalWait("first"));

    private final String state;
    private final String plan;

    Population(String state, String step) {
      this.state = state;
      this.plan = TaskShape.formatPlan(step);
    }
  }

  private final Environment environment;
  private final HttpInterface http;
  private final Timings timings;
  private final Population population;
  private final int repeatCount;
  private int taskCount;

  TaskCountBenchmark(Environment environment, Population population, int repeatCount) {
    this.environment = environment;
    this.http = environment.http();
    this.timings = environment.timings();
    this.population = population;
    this.repeatCount = repeatCount;
  }

  void measureCounts(List<Integer> taskCounts) throws Exception {
    for (int newTaskCount : new TreeSet<>(taskCounts)) {
      String size = newTaskCount + " " + population.state;
      addTasks(size, newTaskCount);
      timings.measureIdleUse();
      timings.measureConcurrentRequests(
          "Status of a random task",
          size,
          READ_COUNT,
          _ -> http.readStatus("task-" + ThreadLocalRandom.current().nextInt(taskCount), true, 1));
      measureListings(size);
      measureRestarts(size);
    }
  }

  private void addTasks(String size, int newTaskCount) throws Exception {
    timings.measureIdleUse();
    timings.measureConcurrentRequests(
        "Start and run",
        size,
        newTaskCount - taskCount,
        index -> http.startPlan("task-" + (taskCount + index), population.plan));
    taskCount = newTaskCount;
    if (population == Population.FINISHED) {
      http.waitUntilAllFinished();
    } else {
      // The newest tasks cover every shard, and a shard runs its tasks in order.
      Concurrency.runAll(
          Math.min(taskCount, Concurrency.THREAD_COUNT),
          Concurrency.THREAD_COUNT,
          index -> http.waitForEvent("task-" + (taskCount - 1 - index), 0, "step_scheduled"));
    }
  }

  private void measureListings(String size) throws Exception {
    int pageSize = Math.min(taskCount, UserInterface.Operator.PAGE_SIZE);
    for (var operator : environment.listOperatorInterfaces()) {
      timings.measureInSequence(
          "List the first 100",
          operator.getName(),
          size,
          repeatCount,
          _ -> operator.listTasks("state", population.state, pageSize));
      timings.measureInSequence(
          "List suspended tasks (none)",
          operator.getName(),
          size,
          repeatCount,
          _ -> operator.listTasks("state", "suspended", 0));
      timings.measureInSequence(
          "Find one task by label",
          operator.getName(),
          size,
          repeatCount,
          index -> operator.listTasks("label", "order=task-" + index, 1));
    }
    timings.measureOnce(
        "List all",
        http.getName(),
        size,
        () ->
            UserInterface.checkCount(
                new HashSet<>(http.listItems("tasks", "type=plan", "id", Integer.MAX_VALUE)).size(),
                taskCount));
  }

  private void measureRestarts(String size) throws Exception {
    List<ManagedProcess> servers = environment.cluster().getServers();
    timings.measureOnce(
        "Drain and stop one server",
        "process",
        size,
        () -> servers.getFirst().terminate(Concurrency.TIMEOUT));
    timings.measureOnce(
        "Restart one drained server, until ready", "process", size, this::restartServers);
    ManagedProcess.killAll(servers);
    timings.measureOnce(
        "Restart three killed servers, until ready", "process", size, this::restartServers);
    http.waitForWorker();
  }

  private void restartServers() throws Exception {
    environment.cluster().startProcesses();
    http.waitUntilReady();
    http.readStatus("task-" + (taskCount - 1), true, 1);
  }
}
