package dev.baton.benchmarks.features;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Runs one {@code baton} process for each operation, with text output. */
final class CliInterface
    implements UserInterface.Client, UserInterface.Operator, UserInterface.BulkRepairer {
  private final LocalCluster cluster;
  private List<String> listedEffectKeys = List.of();

  CliInterface(LocalCluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public String getName() {
    return "CLI";
  }

  @Override
  public void startPlan(String taskId, String plan) throws Exception {
    runCommand(plan, "task", "start", taskId, "--input=@-");
  }

  @Override
  public void signalTask(String taskId, String signalName, String value) throws Exception {
    runCommand(value, "task", "signal", taskId, signalName, "--value=@-");
  }

  @Override
  public Map<String, TaskRead> getTaskReads() {
    return ImmutableMap.of(
        "Status", createRead("status", "^\\S+ +(effect|signal) "),
        "Events", createRead("events", " step_scheduled "));
  }

  @Override
  public String updateTask(String taskId, String updateName, String updateId, String value)
      throws Exception {
    return runCommand(
        value, "task", "update", taskId, updateName, "--update-id=" + updateId, "--value=@-");
  }

  @Override
  public void putSchedule(String scheduleId, String cron) throws Exception {
    runCommand("{\"steps\":[]}", "schedule", "put", scheduleId, "--cron=" + cron, "--input=@-");
  }

  @Override
  public void deleteSchedule(String scheduleId) throws Exception {
    runCommand("", "schedule", "delete", scheduleId);
  }

  @Override
  public long countSchedules() throws Exception {
    return runCommand("", "schedule", "list", "--limit=1000000").lines().skip(1).count();
  }

  @Override
  public void cancelTask(String taskId) throws Exception {
    runCommand("", "task", "cancel", taskId);
  }

  @Override
  public void listTasks(String filterName, String filterValue, int expectedCount) throws Exception {
    String table =
        runCommand("", "task", "list", "--" + filterName, filterValue, "--limit=" + PAGE_SIZE);
    UserInterface.checkCount(table.lines().skip(1).count(), expectedCount);
  }

  @Override
  public void listEffects(int expectedCount) throws Exception {
    listedEffectKeys =
        runCommand("", "effect", "list", "--limit=" + (expectedCount + 1))
            .lines()
            .skip(1)
            .map(row -> row.substring(0, row.indexOf(' ')))
            .toList();
    UserInterface.checkCount(listedEffectKeys.size(), expectedCount);
  }

  @Override
  public void resolveListedEffects() throws Exception {
    String keys = String.join("\n", listedEffectKeys);
    runCommand(keys, "effect", "resolve", "@-", "--outcome=succeeded", "--reason=benchmark");
  }

  @Override
  public void skipCompensation(String taskId, String stepName) throws Exception {
    runCommand("", "task", "skip-compensation", taskId, stepName, "--reason=benchmark");
  }

  @Override
  public void resendEffect(String effectKey) throws Exception {
    runCommand("", "effect", "resend", effectKey, "--attempt=1", "--reason=benchmark");
  }

  @Override
  public void resetTask(String taskId, String stepName) throws Exception {
    runCommand("", "task", "reset", taskId, "--step=" + stepName, "--reason=benchmark");
  }

  @Override
  public void changeAllTasks(String action, String type) throws Exception {
    runCommand("", "task", action + "-all", "--type=" + type, "--yes", "--reason=benchmark");
  }

  private TaskRead createRead(String subcommand, String stepLineRegex) {
    Predicate<String> isStepLine = Pattern.compile(stepLineRegex).asPredicate();
    return (taskId, stepCount) ->
        UserInterface.checkCount(
            runCommand("", "task", subcommand, taskId).lines().filter(isStepLine).count(),
            stepCount);
  }

  String runCommand(String input, String... arguments) throws Exception {
    var builder = new ProcessBuilder(cluster.createCommand(arguments));
    builder.environment().putAll(cluster.createClientEnvironment("operator"));
    Process process = builder.start();
    try (var standardInput = process.getOutputStream()) {
      standardInput.write(input.getBytes(UTF_8));
    }
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    String errors = new String(process.getErrorStream().readAllBytes(), UTF_8);
    checkState(process.waitFor() == 0, "%s failed: %s", builder.command(), errors);
    return output;
  }
}
