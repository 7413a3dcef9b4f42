package dev.baton.cli.booking;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Splitter;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.ByteString;
import dev.baton.harness.cluster.BatonSystem;
import dev.baton.harness.cluster.ClusterLayout;
import dev.baton.harness.cluster.ClusterSpec;
import dev.baton.harness.cluster.CoreAllocation;
import dev.baton.harness.cluster.Host;
import dev.baton.harness.cluster.RunDirectory;
import dev.baton.harness.cluster.TestCluster;
import dev.baton.harness.network.NamespaceNetwork;
import dev.baton.harness.network.NetworkSpec;
import dev.baton.harness.network.Topology;
import dev.baton.harness.system.JavaCommand;
import dev.baton.harness.system.ManagedProcess;
import dev.baton.harness.system.ResourceScope;
import dev.baton.harness.system.Sandbox;
import dev.baton.harness.workload.Settings;
import dev.baton.sdk.BatonClient;
import dev.baton.sdk.ClusterEndpoint;
import dev.baton.sdk.FailoverHttpClient;
import dev.baton.sdk.Schedule;
import dev.baton.sdk.TaskStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.stream.LongStream;

/**
 * Runs examples/booking on the test cluster. Region a is lost directly after it has received the
 * new release, so its bookings move back to the previous release before the deployment continues.
 * Throughout, every third customer cancels while the capture's outcome is unknown, and the ledger
 * refuses the first writes of every fourth booking. Two in five customers change a leg, and a
 * schedule starts a settlement every second.
 */
public final class BookingScenario {
  private static final String IN_SANDBOX_ARGUMENT = "--in-sandbox";
  private static final String PREVIOUS_MAIN_CLASS = "com.example.booking.PreviousRelease";
  private static final String CURRENT_MAIN_CLASS = "com.example.booking.BookingWorker";
  private static final String SCHEDULE_ID = "settlement";
  private static final long SEED = 1;
  private static final int BOOKINGS_PER_PHASE = 80;
  private static final int MAX_BOOKINGS_BEFORE_CRASH = 6 * BOOKINGS_PER_PHASE;
  private static final DateTimeFormatter DUE_TIME_FORMAT =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmssX");
  private static final Duration START_INTERVAL = Duration.ofMillis(125);
  private static final Duration SEARCH_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(30);

  private final TestCluster cluster;
  private final BookingProviders providers;
  private final LedgerFiles ledger;
  private final BatonClient client;
  private final FailoverHttpClient httpClient;
  private final Path mainClassFile;
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final Map<Customer, Future<TaskStatus>> bookings = new LinkedHashMap<>();
  private final List<String> promptlyConfirmedIds = new ArrayList<>();
  private final CountDownLatch deploymentFinished = new CountDownLatch(1);

  private BookingScenario(RunDirectory directory, ResourceScope scope) throws Exception {
    var network =
        scope.register(
            new NamespaceNetwork(
                Topology.listHosts(1), Settings.createDefaults(NetworkSpec.class), SEED));
    providers = scope.register(new BookingProviders(network.getProviderAddress()));
    ClusterSpec spec =
        new ObjectMapper()
            .convertValue(
                Map.of("serverConfig", Map.of("providers", providers.buildConfig())),
                ClusterSpec.class);
    var layout = new ClusterLayout(spec, List.of(), network, directory);
    mainClassFile =
        Files.writeString(directory.root().resolve("worker-main-class"), PREVIOUS_MAIN_CLASS);
    ledger = new LedgerFiles(Files.createDirectory(directory.root().resolve("ledger")));
    var system =
        new BookingSystem(new BatonSystem(layout), layout, mainClassFile, ledger.directory());
    cluster =
        new TestCluster(
            layout, _ -> system, new CoreAllocation(List.of(), spec), SEED, null, scope);
    var endpoint =
        ClusterEndpoint.of(
            layout.listHosts().stream().map(host -> layout.getServerUrl(host).toString()).toList());
    client = scope.register(new BatonClient(endpoint));
    httpClient = scope.register(new FailoverHttpClient(endpoint, SEARCH_TIMEOUT));
  }

  public static void main(String[] arguments) throws Exception {
    if (!List.of(arguments).contains(IN_SANDBOX_ARGUMENT)) {
      System.exit(runInSandbox());
    }
    Sandbox.exitWithParent();
    RunDirectory directory = RunDirectory.createDirectory(null);
    System.out.println(
        "Starting three regions. If the run fails, its logs stay in " + directory.root());
    try (var scope = new ResourceScope()) {
      var scenario = new BookingScenario(directory, scope);
      scenario.runPhases();
      scenario.checkBookings();
    }
    directory.deleteIfTemporary();
  }

  private static int runInSandbox() throws IOException, InterruptedException {
    List<String> command =
        JavaCommand.buildCommand(
            JavaCommand.LOW_OVERHEAD_OPTIONS,
            BookingScenario.class.getName(),
            List.of(IN_SANDBOX_ARGUMENT));
    Process process =
        new ProcessBuilder(Sandbox.wrapCommand(command)).redirectErrorStream(true).start();
    process.getInputStream().transferTo(System.out);
    return process.waitFor();
  }

  private void runPhases() throws IOException, InterruptedException {
    List<Host> hosts = cluster.getHosts();
    client.putSchedule(
        SCHEDULE_ID,
        Schedule.ofInterval(Duration.ofSeconds(1)).withOverlapAllowed(),
        "settle-payments",
        "EUR");
    startBookings("All regions run the previous release");
    deployRelease(hosts.getFirst());
    do {
      assertThat(bookings.size())
          .as("bookings before the new release ran one")
          .isLessThan(MAX_BOOKINGS_BEFORE_CRASH);
      startBookings("Region a runs the new release");
    } while (!isConfirmationDueUnderNewRelease());
    var cut = cluster.getNetwork().disconnectHosts(List.of(hosts.getFirst().getId()));
    ManagedProcess.killAll(hosts.getFirst().getProcesses());
    startBookings("Region a has crashed");
    assertThat(cut.hasTakenEffect()).isTrue();
    for (Host host : hosts.subList(1, hosts.size())) {
      deployRelease(host);
      startBookings("Region " + host.getId().region() + " runs the new release");
    }
    deploymentFinished.countDown();
  }

  /** After the crash, such a booking is woken on a worker of the previous release. */
  private boolean isConfirmationDueUnderNewRelease() {
    return promptlyConfirmedIds.stream()
        .map(providers::listEffects)
        .anyMatch(
            effects ->
                effects.contains("POST /messages/reminder") && !effects.contains("POST /captures"));
  }

  private void deployRelease(Host host) throws IOException, InterruptedException {
    Files.writeString(mainClassFile, CURRENT_MAIN_CLASS);
    for (ManagedProcess worker : host.getWorkers()) {
      worker.terminate(DRAIN_TIMEOUT);
      worker.start();
    }
  }

  /** Every tenth customer confirms only after the deployment, so that the booking spans it. */
  private void startBookings(String phase) throws InterruptedException {
    System.out.println(phase);
    for (int index = 0; index < BOOKINGS_PER_PHASE; index++) {
      var customer =
          new Customer(
              client,
              providers,
              ledger,
              "trip-" + bookings.size(),
              index % 3 == 0,
              index % 4 == 0,
              index % 5 < 2);
      boolean spansDeployment = index % 10 == 0;
      if (!spansDeployment) {
        promptlyConfirmedIds.add(customer.bookingId());
      }
      CountDownLatch confirmationGate =
          spansDeployment ? deploymentFinished : new CountDownLatch(0);
      bookings.put(customer, executor.submit(() -> customer.runBooking(confirmationGate)));
      Thread.sleep(START_INTERVAL);
    }
    cluster.checkProcesses();
  }

  private static boolean hasReminder(TaskStatus status) {
    return !Customer.getStepState(status, "email-reminder").isEmpty();
  }

  /** A ticket whose outcome came from a status query has no reply header, and so no label. */
  private void checkSearchByReplyHeader(List<TaskStatus> statuses)
      throws IOException, InterruptedException {
    String bookingId =
        statuses.stream()
            .filter(status -> status.labels().containsKey("ticket-request"))
            .findFirst()
            .orElseThrow()
            .id();
    String path =
        "/v1/tasks?label=ticket-request:" + BookingProviders.createReference("request", bookingId);
    JsonNode page =
        new ObjectMapper().readTree(httpClient.sendRequest("GET", path, ByteString.EMPTY).body());
    assertThat(page.path("tasks").findValuesAsText("id")).containsExactly(bookingId);
  }

  /** Returns the number of due times, each of which must have reached the provider once. */
  private int checkSettlements() throws InterruptedException {
    long startedCount = client.getSchedule(SCHEDULE_ID).startedCount();
    client.deleteSchedule(SCHEDULE_ID);
    await()
        .atMost(SEARCH_TIMEOUT)
        .until(() -> providers.groupEffects(SCHEDULE_ID).size() >= startedCount);
    ListMultimap<String, String> effectsByTaskId = providers.groupEffects(SCHEDULE_ID);
    List<Long> dueSeconds =
        effectsByTaskId.entries().stream()
            .map(Map.Entry::getKey)
            .map(taskId -> Splitter.on('-').splitToList(taskId).get(1))
            .map(time -> ZonedDateTime.parse(time, DUE_TIME_FORMAT).toEpochSecond())
            .sorted()
            .toList();
    assertThat(dueSeconds)
        .hasSizeGreaterThanOrEqualTo((int) startedCount)
        .isEqualTo(
            LongStream.rangeClosed(dueSeconds.getFirst(), dueSeconds.getLast()).boxed().toList());
    return dueSeconds.size();
  }

  private void checkBookings()
      throws IOException, InterruptedException, ExecutionException, TimeoutException {
    List<TaskStatus> statuses = new ArrayList<>();
    for (Future<TaskStatus> booking : bookings.values()) {
      statuses.add(booking.get());
    }
    for (var booking : bookings.entrySet()) {
      booking.getKey().checkBooking(booking.getValue().resultNow());
    }
    long retriedCount =
        statuses.stream()
            .filter(
                status -> !Customer.getStepState(status, "baton:attempt-1:record-sale").isEmpty())
            .count();
    assertThat(retriedCount).as("bookings with a retried ledger write").isPositive();
    checkSearchByReplyHeader(statuses);
    cluster.checkProcesses();
    long previousReleaseCount = statuses.stream().filter(status -> !hasReminder(status)).count();
    assertThat(previousReleaseCount)
        .as("bookings of the previous release")
        .isStrictlyBetween(0L, (long) statuses.size());
    System.out.printf(
        "PASSED: %d bookings, %d begun by the previous release, %d cancelled during an unknown capture, %d with a retried ledger write, %d with a changed leg, %d settlements, %d emails listed as unresolved%n",
        statuses.size(),
        previousReleaseCount,
        bookings.keySet().stream().filter(Customer::cancelsDuringCapture).count(),
        retriedCount,
        bookings.keySet().stream().filter(Customer::changesLeg).count(),
        checkSettlements(),
        statuses.stream()
            .flatMap(status -> status.steps().stream())
            .filter(step -> step.state().equals("unresolved"))
            .count());
  }
}
