package dev.baton.benchmarks.features;

import com.google.common.collect.Sets;
import dev.baton.harness.system.ResourceScope;
import dev.baton.sdk.BatonClient;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The entry point of {@code benchmarks/features/run}. */
@Command(
    name = "run",
    description = "Times Baton's features on a new three-region cluster with TLS and tokens.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
public final class FeatureBenchmark implements Callable<Void> {
  enum Group {
    TASKS,
    REPLAY,
    LOAD,
    BACKLOG,
    REPAIR,
    CHILDREN,
    UPDATES,
    SCHEDULES,
    WAITS,
    BACKUP,
    FINISHED,
    LIVE
  }

  @Option(names = "--groups", split = ",", description = "The groups to run.")
  private List<Group> groups = List.of(Group.values());

  @Option(names = "--interfaces", split = ",", description = "console needs chromedriver on PATH.")
  private List<UserInterface.Kind> interfaceKinds =
      List.of(UserInterface.Kind.HTTP, UserInterface.Kind.SDK, UserInterface.Kind.CLI);

  @Option(
      names = "--shapes",
      split = ",",
      paramLabel = "CALLSxBYTES",
      defaultValue = "1x100,15x1000,150x1000,15x10000,1000x100,9998x100,1x2097152,28x2097152",
      description = "tasks, replay: the call count of a task and the size of each payload.")
  private List<TaskShape> shapes;

  @Option(names = "--warm-up-tasks", description = "tasks: the number of unmeasured tasks.")
  private int warmUpTaskCount = 1_000;

  @Option(names = "--requests", description = "load: the number of starts. Reads are multiples.")
  private int requestCount = 2_000;

  @Option(names = "--effects", split = ",", description = "backlog: unresolved effect counts.")
  private List<Integer> effectCounts = List.of(300, 3_000, 30_000);

  @Option(names = "--steps", split = ",", description = "repair: the step counts of a task.")
  private List<Integer> stepCounts = List.of(7, 430, 9_700);

  @Option(
      names = "--bulk-tasks",
      split = ",",
      description = "repair: the task counts of a bulk action.")
  private List<Integer> bulkTaskCounts = List.of(70, 4_300);

  @Option(
      names = "--children",
      split = ",",
      description = "children: the child counts of a parent.")
  private List<Integer> childCounts = List.of(1, 100, 1_000);

  @Option(names = "--updates", split = ",", description = "updates: the update counts of a task.")
  private List<Integer> updateCounts = List.of(10, 8_000);

  @Option(names = "--schedules", split = ",", description = "schedules: schedule counts.")
  private List<Integer> scheduleCounts = List.of(10, 10_000);

  @Option(names = "--waits", split = ",", description = "waits: the numbers of waiting clients.")
  private List<Integer> waitCounts = List.of(100, 10_000);

  @Option(names = "--backup-tasks", split = ",", description = "backup: finished task counts.")
  private List<Integer> backupTaskCounts = List.of(100, 20_000);

  @Option(names = "--finished-tasks", split = ",", description = "finished: task counts.")
  private List<Integer> finishedTaskCounts = List.of(10_000, 100_000);

  @Option(names = "--live-tasks", split = ",", description = "live: task counts.")
  private List<Integer> liveTaskCounts = List.of(10_000, 100_000);

  @Option(names = "--repeats", description = "The number of samples, or of rounds for load.")
  private int repeatCount = 3;

  @Option(
      names = "--launcher",
      defaultValue = "${sys:baton.launcher}",
      description = "The baton command of the servers, the plan worker and the CLI.")
  private Path launcher;

  private FeatureBenchmark() {}

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new FeatureBenchmark())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .registerConverter(TaskShape.class, TaskShape::parseShape)
            .execute(arguments));
  }

  @Override
  public Void call() throws Exception {
    // The groups that vary the number of stored tasks each need an empty cluster.
    Set<Group> isolatedGroups = EnumSet.of(Group.WAITS, Group.BACKUP, Group.FINISHED, Group.LIVE);
    Set<Group> selectedGroups = EnumSet.copyOf(groups);
    runOnNewCluster(Sets.difference(selectedGroups, isolatedGroups));
    for (Group group : Sets.intersection(selectedGroups, isolatedGroups)) {
      runOnNewCluster(Set.of(group));
    }
    return null;
  }

  private void runOnNewCluster(Set<Group> clusterGroups) throws Exception {
    if (clusterGroups.isEmpty()) {
      return;
    }
    try (var resources = new ResourceScope()) {
      var environment =
          Environment.startEnvironment(launcher.toAbsolutePath(), interfaceKinds, resources);
      for (Group group : clusterGroups) {
        runGroup(group, environment);
        environment.timings().flushTable();
      }
      environment.cluster().markSuccessful();
    }
  }

  private void runGroup(Group group, Environment environment) throws Exception {
    switch (group) {
      case TASKS ->
          new TaskBenchmark(environment, repeatCount).measureShapes(shapes, warmUpTaskCount);
      case REPLAY -> new ReplayBenchmark(environment, repeatCount).measureShapes(shapes);
      case LOAD -> new LoadBenchmark(environment, requestCount).measureRounds(repeatCount);
      case BACKLOG -> new BacklogBenchmark(environment).measureCounts(effectCounts);
      case REPAIR -> {
        try (var client = new BatonClient(environment.cluster().createEndpoint("client"))) {
          var benchmark = new RepairBenchmark(environment, client, repeatCount);
          benchmark.measureBulkActions(bulkTaskCounts);
          environment.timings().flushTable();
          benchmark.measureStepCounts(stepCounts);
        }
      }
      case CHILDREN -> {
        try (var client = new BatonClient(environment.cluster().createEndpoint("client"))) {
          new ChildBenchmark(environment, client, repeatCount).measureCounts(childCounts);
        }
      }
      case UPDATES -> new UpdateBenchmark(environment, repeatCount).measureCounts(updateCounts);
      case SCHEDULES ->
          new ScheduleBenchmark(environment, repeatCount).measureCounts(scheduleCounts);
      case WAITS -> {
        try (var resources = new ResourceScope()) {
          List<BatonClient> clients = new ArrayList<>();
          for (int index = 0; index < environment.cluster().getServers().size(); index++) {
            clients.add(
                resources.register(
                    new BatonClient(environment.cluster().createEndpoint("client", index))));
          }
          new WaitBenchmark(environment, clients).measureCounts(waitCounts);
        }
      }
      case BACKUP -> new BackupBenchmark(environment).measureCounts(backupTaskCounts);
      case FINISHED ->
          new TaskCountBenchmark(environment, TaskCountBenchmark.Population.FINISHED, repeatCount)
              .measureCounts(finishedTaskCounts);
      case LIVE ->
          new TaskCountBenchmark(environment, TaskCountBenchmark.Population.LIVE, repeatCount)
              .measureCounts(liveTaskCounts);
    }
  }
}
