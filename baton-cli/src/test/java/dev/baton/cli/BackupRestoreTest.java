package dev.baton.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Splitter;
import com.google.common.io.Closer;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.baton.harness.system.LoopbackPorts;
import dev.baton.sdk.BatonClient;
import dev.baton.sdk.BatonWorker;
import dev.baton.sdk.ChildTask;
import dev.baton.sdk.ClusterEndpoint;
import dev.baton.sdk.EffectRequest;
import dev.baton.sdk.Schedule;
import dev.baton.sdk.TaskContext;
import dev.baton.server.BatonServer;
import dev.baton.server.ServerOptions;
import dev.baton.server.backup.BackupManifest.StoredFile;
import dev.baton.server.backup.BackupReader;
import dev.baton.server.config.ClusterConfig;
import dev.baton.server.config.ConfigLoader;
import dev.baton.server.config.NodeConfig;
import dev.baton.server.security.ClusterInitializer;
import dev.baton.storage.file.FileOperations;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands against servers in this process, and a provider without deduplication. */
class BackupRestoreTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final List<String> NODE_NAMES = List.of("a1", "b1", "c1");
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private record Result(int exitCode, String output, String errors) {
    JsonNode parseJson() throws IOException {
      assertThat(exitCode).as(errors).isZero();
      return MAPPER.readTree(output);
    }
  }

  private record Call(String effectKey, String taskId, String stepName) {}

  private final List<Call> calls = new CopyOnWriteArrayList<>();
  private final List<String> localRuns = new CopyOnWriteArrayList<>();
  private final Map<String, BatonServer> servers = new HashMap<>();
  private final Closer resources = Closer.create();
  @TempDir Path directory;
  private URI providerUrl;
  private Path clusterDirectory;
  private BatonClient client;
  private BatonWorker worker;

  @BeforeEach
  void startCluster() throws Exception {
    var provider = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    provider.createContext("/", this::recordCall);
    provider.start();
    resources.register(() -> provider.stop(0));
    providerUrl = URI.create("http://127.0.0.1:" + provider.getAddress().getPort());
    configureCluster("old", NODE_NAMES);
    startProcesses(NODE_NAMES);
  }

  @AfterEach
  void closeResources() throws IOException {
    stopProcesses();
    resources.close();
  }

  @Test
  void restoresOntoOtherServersAndRepeatsNoCall() throws Exception {
    client.startTask("finished", "leg", 1);
    client.awaitResult("finished", Integer.class, TIMEOUT);
    for (String taskId : List.of("ahead", "behind")) {
      client.startTask(taskId, "trip", 1);
    }
    await().atMost(TIMEOUT).until(() -> calls.size() == 3);
    stopServer("c1");
    assertThat(runClient("backup", "cluster backup --output DIR/backups").exitCode()).isZero();
    client.signalTask("ahead", "go", 1);
    client.awaitResult("ahead", Integer.class, TIMEOUT);
    client.startTask("later", "leg", 1);
    client.awaitResult("later", Integer.class, TIMEOUT);
    stopProcesses();

    List<String> newNames = List.of("a2", "a3", "b2", "c2");
    configureCluster("new", newNames);
    restoreNodes(newNames);
    startProcesses(newNames);

    assertThat(client.awaitResult("finished", Integer.class, TIMEOUT)).isEqualTo(1);
    assertThatThrownBy(() -> client.getStatus("later")).hasMessageContaining("later");
    writeAppliedCalls();
    // The records of "ahead" and of its child follow a signal that was lost.
    await()
        .atMost(TIMEOUT)
        .until(
            () -> MAPPER.readTree(runReconcile("0s").output()).findValuesAsText("task_id"),
            List.of("ahead")::equals);
    for (String taskId : List.of("ahead", "behind")) {
      client.signalTask(taskId, "go", 1);
    }
    assertThat(runReconcile("60s").parseJson().path("remaining_tasks")).isEmpty();
    for (String taskId : List.of("ahead", "behind")) {
      assertThat(client.awaitResult(taskId, Integer.class, TIMEOUT)).isEqualTo(4);
    }
    assertThat(calls).extracting(call -> call.taskId() + call.stepName()).doesNotHaveDuplicates();
    assertThat(calls).hasSize(8);
    assertThat(localRuns).containsExactly("ahead", "behind");
    assertThat(runClient("backup", "cluster backup --output DIR/backups").errors())
        .contains("Use another directory");
  }

  @Test
  void reconcilesChildrenAndLaterRunsFromKeysAlone() throws Exception {
    List<String> aheadIds = List.of("ahead", "x".repeat(200), "loop");
    List<String> taskIds = Stream.concat(aheadIds.stream(), Stream.of("behind")).toList();
    for (String taskId : taskIds) {
      client.startTask(taskId, "loop", taskId.equals("loop") ? 3 : 1);
    }
    await().atMost(TIMEOUT).until(() -> calls.size() == taskIds.size());
    runClient("backup", "cluster backup --output DIR/backups --json").parseJson();
    for (String taskId : aheadIds) {
      signalEachRun(taskId);
      client.awaitResult(taskId, Integer.class, TIMEOUT);
    }
    stopProcesses();
    configureCluster("new", NODE_NAMES);
    FileOperations.deleteDirectory(directory.resolve("data"));
    restoreNodes(NODE_NAMES);
    startProcesses(NODE_NAMES);
    int lostCallCount = calls.size();
    Files.write(
        directory.resolve("applied.jsonl"),
        calls.stream()
            .map(
                call ->
                    "{\"effect_key\": \"%s\", \"outcome\": \"succeeded\", \"body\": 1}"
                        .formatted(call.effectKey()))
            .toList());

    // No record shows that the parents which this releases have started a child.
    await()
        .atMost(TIMEOUT)
        .until(
            () -> MAPPER.readTree(runReconcile("0s").output()).findValuesAsText("task_id"),
            List.of("loop")::equals);
    for (String taskId : taskIds) {
      signalEachRun(taskId);
    }
    await()
        .atMost(TIMEOUT)
        .until(
            () -> {
              assertThat(runReconcile("2s").exitCode()).isIn(0, 6);
              return runClient("operator", "task list --state running --json")
                  .parseJson()
                  .path("tasks")
                  .isEmpty();
            });

    for (String taskId : taskIds) {
      assertThat(client.awaitResult(taskId, Integer.class, TIMEOUT)).isEqualTo(1);
    }
    assertThat(calls.subList(lostCallCount, calls.size()))
        .singleElement()
        .matches(call -> call.taskId().startsWith("behind.leg."));
  }

  private void signalEachRun(String taskId) throws InterruptedException {
    for (int remainingCount = taskId.equals("loop") ? 3 : 1; remainingCount > 0; remainingCount--) {
      client.signalTask(taskId, "go-" + remainingCount, 1);
    }
  }

  @Test
  void restoresOntoTheSameServersAndRefusesTheirOldDisks() throws Exception {
    runClient("operator", "provider pause card --reason test");
    client.startTask("unsent", "leg", 1);
    client.startTask("cancelled", "leg", 1);
    client.startTask("local", "ledger", 1);
    runClient("backup", "cluster backup --output DIR/backups --json").parseJson();
    stopProcesses();
    assertThat(runRestore("a1").errors()).contains("needs a new ID", "cluster_id: \"");
    Files.move(directory.resolve("data"), directory.resolve("old-data"));

    restoreNodes(NODE_NAMES);

    assertThat(runRestore("a1").errors()).contains("is not empty");
    assertThatThrownBy(() -> startServer("a1", directory.resolve("old-data/a1")))
        .hasMessageContaining("belongs to cluster_id");
    startProcesses(NODE_NAMES);
    runClient("operator", "provider resume card --reason test");
    client.signalTask("local", "go", 1);
    for (String taskId : List.of("unsent", "cancelled", "local")) {
      await()
          .atMost(TIMEOUT)
          .until(
              () -> runClient("operator", "task status " + taskId).output().contains("data_loss"));
    }
    assertThat(localRuns).isEmpty();
    client.cancelTask("cancelled");
    assertThat(calls).isEmpty();
    writeAppliedCalls();
    JsonNode result = runReconcile("60s").parseJson();
    assertThat(result.path("sent_effect_count").asInt()).isEqualTo(2);
    assertThat(result.path("not_applied_count").asInt()).isEqualTo(1);
    assertThat(client.awaitResult("unsent", Integer.class, TIMEOUT)).isEqualTo(1);
    assertThat(calls).extracting(Call::taskId).containsExactly("unsent");
    assertThat(client.awaitResult("local", Integer.class, TIMEOUT)).isEqualTo(1);
    assertThat(localRuns).containsExactly("local");
  }

  @Test
  void restoresAScheduleAndSkipsTheDueTimesThatMayHaveStarted() throws Exception {
    client.putSchedule(
        "tick", Schedule.ofInterval(Duration.ofSeconds(1)).withOverlapAllowed(), "leg", 1);
    await().atMost(TIMEOUT).until(() -> !calls.isEmpty());
    runClient("backup", "cluster backup --output DIR/backups --json").parseJson();
    waitForScheduledCalls(3);
    stopProcesses();

    configureCluster("new", NODE_NAMES);
    FileOperations.deleteDirectory(directory.resolve("data"));
    restoreNodes(NODE_NAMES);
    startProcesses(NODE_NAMES);
    writeAppliedCalls();
    runReconcile("0s");
    waitForScheduledCalls(3);

    assertThat(client.getSchedule("tick").skippedCount()).isPositive();
    assertThat(calls).extracting(Call::taskId).doesNotHaveDuplicates();
  }

  private void waitForScheduledCalls(int additionalCallCount) {
    int expectedCallCount = calls.size() + additionalCallCount;
    await().atMost(TIMEOUT).until(() -> calls.size() >= expectedCallCount);
  }

  @Test
  void copiesOnlyNewFilesAndRefusesDamagedOrForeignBackups() throws Exception {
    for (int index = 0; index < 10; index++) {
      client.startTask("large-" + index, "store", "x".repeat(200_000));
    }
    assertThat(runClient("viewer", "cluster backup --output DIR/backups").exitCode()).isEqualTo(5);
    Files.createFile(directory.resolve("file"));
    assertThat(runClient("backup", "cluster backup --output DIR/file").errors())
        .contains("file: not a directory");
    String backup = "cluster backup --output DIR/backups --json --keep 2";
    long firstBytes = runClient("backup", backup).parseJson().path("copied_bytes").asLong();
    // As after an interruption, the files are there without their manifest.
    Files.delete(directory.resolve("backups/manifests/1.json.zst"));
    assertThat(runCommand("cluster verify-backup --from DIR/backups").errors())
        .contains("no complete backup");
    for (int index = 0; index < 3; index++) {
      assertThat(runClient("backup", backup).parseJson().path("copied_bytes").asLong())
          .isLessThan(firstBytes / 2);
    }
    JsonNode listing = runCommand("cluster list-backups --from DIR/backups --json").parseJson();
    assertThat(listing.findValuesAsText("number")).containsExactly("2", "3");
    runCommand("cluster verify-backup --from DIR/backups --backup 2 --json").parseJson();
    stopProcesses();
    FileOperations.deleteDirectory(directory.resolve("data"));
    configureClusterId();

    Path file = findLargestBackupFile();
    byte[] content = Files.readAllBytes(file);
    byte[] damaged = content.clone();
    damaged[damaged.length / 2] ^= 1;
    Files.write(file, damaged);
    assertRestoreIsRefused(file + " is damaged");
    assertThat(runCommand("cluster verify-backup --from DIR/backups --backup 3").errors())
        .contains(file + " is damaged");
    Files.delete(file);
    assertRestoreIsRefused(file + " is missing");
    Files.write(file, content);
    Path configFile = clusterDirectory.resolve(ClusterInitializer.CONFIG_FILE);
    String config = Files.readString(configFile);
    Files.writeString(configFile, config.replace("shard_count: 3", "shard_count: 4"));
    assertRestoreIsRefused("with shard_count=3");
    Files.writeString(configFile, config);
    Files.write(directory.resolve("backups/manifests/3.json.zst"), new byte[] {1});
    assertRestoreIsRefused("3.json.zst is damaged");
  }

  private void assertRestoreIsRefused(String expectedMessage) {
    Result result = runRestore("a1");
    assertThat(result.errors()).contains(expectedMessage);
    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(directory.resolve("data/a1")).doesNotExist();
  }

  private Path findLargestBackupFile() throws IOException {
    var reader = new BackupReader(directory.resolve("backups"));
    String fileId =
        reader.readManifest(3).shards().getFirst().files().stream()
            .max(Comparator.comparingLong(StoredFile::storedBytes))
            .orElseThrow()
            .id();
    return directory.resolve("backups/files/0/" + fileId + ".zst");
  }

  private Integer bookTrip(TaskContext context, Integer amount) {
    int total = context.runEffect("hold", createCall(context, "hold"));
    context.awaitSignal("go", Integer.class, null);
    total += context.runChildTask("leg", ChildTask.of("leg", amount, Integer.class));
    total += writeLedger(context);
    return total + context.runEffect("capture", createCall(context, "capture"));
  }

  private Integer runLoop(TaskContext context, Integer remainingCount) {
    context.runEffect("hold", createCall(context, "hold"));
    context.awaitSignal("go-" + remainingCount, Integer.class, null);
    int result = context.runChildTask("leg", ChildTask.of("leg", 1, Integer.class));
    return remainingCount == 1 ? result : context.<Integer>continueAsNewRun(remainingCount - 1);
  }

  private Integer writeLedger(TaskContext context) {
    return context.runLocalStep(
        "ledger",
        Integer.class,
        () -> {
          localRuns.add(context.getTaskId());
          return 1;
        });
  }

  private static EffectRequest<Integer> createCall(TaskContext context, String stepName) {
    return EffectRequest.post("card", "/" + context.getTaskId() + "/" + stepName, 1, Integer.class);
  }

  private void recordCall(HttpExchange exchange) throws IOException {
    try (exchange) {
      List<String> parts = Splitter.on('/').splitToList(exchange.getRequestURI().getPath());
      String effectKey = exchange.getRequestHeaders().getFirst("Idempotency-Key");
      calls.add(new Call(effectKey, parts.get(1), parts.get(2)));
      exchange.getResponseHeaders().set("Content-Type", "application/json");
      exchange.sendResponseHeaders(200, 1);
      exchange.getResponseBody().write('1');
    }
  }

  /** Only the records of children and local steps name their tasks. */
  private void writeAppliedCalls() throws IOException {
    String outcome = "\"outcome\": \"succeeded\", \"body\": 1}";
    String named = "{\"task_id\": \"%s\", \"step_name\": \"%s\", ";
    Stream<String> callLines =
        calls.stream()
            .map(
                call ->
                    (call.taskId().contains(".")
                            ? named.formatted(call.taskId(), call.stepName())
                            : "{")
                        + "\"effect_key\": \"%s\", ".formatted(call.effectKey()));
    Stream<String> localLines = localRuns.stream().map(id -> named.formatted(id, "ledger"));
    Files.write(
        directory.resolve("applied.jsonl"),
        Stream.concat(callLines, localLines).map(line -> line + outcome).toList());
  }

  private void configureCluster(String name, List<String> nodeNames) throws Exception {
    clusterDirectory = directory.resolve(name);
    int firstPort = LoopbackPorts.findFreeRange(nodeNames.size() * NodeConfig.PORT_COUNT);
    var _ =
        ClusterInitializer.initializeCluster(
            clusterDirectory,
            "test",
            NodeConfig.createColocatedNodes(nodeNames, LoopbackPorts.ADDRESS, firstPort),
            Map.of("card", providerUrl));
    appendConfig("shard_count: 3");
  }

  private void configureClusterId() throws IOException {
    JsonNode result = runCommand("cluster verify-backup --from DIR/backups --json").parseJson();
    appendConfig("cluster_id: " + result.path("new_cluster_id"));
  }

  private void appendConfig(String line) throws IOException {
    Files.writeString(
        clusterDirectory.resolve(ClusterInitializer.CONFIG_FILE),
        "\n" + line + "\n",
        StandardOpenOption.APPEND);
  }

  private ClusterConfig loadConfig() {
    return ConfigLoader.loadConfig(clusterDirectory.resolve(ClusterInitializer.CONFIG_FILE));
  }

  private void restoreNodes(List<String> nodeNames) throws IOException {
    configureClusterId();
    for (String nodeName : nodeNames) {
      Result result = runRestore(nodeName);
      assertThat(result.exitCode()).as(result.errors()).isZero();
    }
  }

  private void startProcesses(List<String> nodeNames) throws IOException {
    for (String nodeName : nodeNames) {
      startServer(nodeName, directory.resolve("data").resolve(nodeName));
    }
    client = new BatonClient(createEndpoint("client"), TIMEOUT);
    worker =
        BatonWorker.builder(createEndpoint("worker"), "a")
            .registerTaskType("trip", 1, Integer.class, this::bookTrip)
            .registerTaskType("loop", 1, Integer.class, this::runLoop)
            .registerTaskType(
                "leg",
                1,
                Integer.class,
                (context, _) -> context.runEffect("book", createCall(context, "book")))
            .registerTaskType(
                "ledger",
                1,
                Integer.class,
                (context, _) -> {
                  context.awaitSignal("go", Integer.class, null);
                  return writeLedger(context);
                })
            .registerTaskType("store", 1, String.class, (_, text) -> text.length())
            .start();
    await().atMost(TIMEOUT).until(() -> runClient("operator", "cluster status").exitCode() == 0);
  }

  private void startServer(String nodeName, Path dataDirectory) throws IOException {
    var options = new ServerOptions(nodeName, dataDirectory, directory.resolve("markers"), false);
    servers.put(nodeName, BatonServer.start(loadConfig(), options));
  }

  private void stopServer(String nodeName) throws IOException {
    servers.remove(nodeName).close();
  }

  private void stopProcesses() throws IOException {
    client.close();
    worker.close();
    for (String nodeName : List.copyOf(servers.keySet())) {
      stopServer(nodeName);
    }
  }

  private List<String> listServerUrls() {
    return loadConfig().nodes().stream().map(node -> "https://" + node.address()).toList();
  }

  private ClusterEndpoint createEndpoint(String role) throws IOException {
    return ClusterEndpoint.of(listServerUrls())
        .withCaFile(clusterDirectory.resolve("tls/ca.crt"))
        .withToken(ClusterInitializer.readToken(clusterDirectory, role));
  }

  private Result runRestore(String nodeName) {
    return runCommand(
        "cluster restore --from DIR/backups --config %s/cluster.yaml --node %s --data-dir DIR/data/%s"
            .formatted(clusterDirectory, nodeName, nodeName));
  }

  private Result runReconcile(String idleTimeout) {
    return runClient(
        "operator",
        "cluster reconcile --applied DIR/applied.jsonl --reason test --yes --json --idle-timeout "
            + idleTimeout);
  }

  private Result runClient(String role, String commandLine) {
    return runCommand(
        "%s --retry-timeout 60s --server %s --ca-file %s/tls/ca.crt --token-file %s/tokens/%s.token"
            .formatted(
                commandLine,
                String.join(",", listServerUrls()),
                clusterDirectory,
                clusterDirectory,
                role));
  }

  /** DIR in {@code commandLine} stands for the temporary directory. */
  private Result runCommand(String commandLine) {
    var output = new StringWriter();
    var errors = new StringWriter();
    String[] arguments = commandLine.replace("DIR", directory.toString()).split(" ", -1);
    int exitCode =
        BatonCommand.createCommandLine(arguments)
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(errors))
            .execute(arguments);
    return new Result(exitCode, output.toString(), errors.toString());
  }
}
