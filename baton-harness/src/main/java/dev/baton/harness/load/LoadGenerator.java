package dev.baton.harness.load;

import static com.google.common.base.Preconditions.checkState;
import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.google.common.base.Stopwatch;
import dev.baton.harness.client.TaskClient;
import dev.baton.harness.provider.ProviderControl;
import dev.baton.harness.record.Component;
import dev.baton.harness.record.Event.RequestsOmitted;
import dev.baton.harness.record.Event.SignalBurstStarted;
import dev.baton.harness.record.EventTailer;
import dev.baton.harness.record.EventWriter;
import dev.baton.harness.record.LagMonitor;
import dev.baton.harness.workload.PlanGenerator;
import dev.baton.harness.workload.ProviderSettings;
import dev.baton.harness.workload.WorkloadSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Runs a workload and records what its clients see. Any thread may call its methods. */
public final class LoadGenerator implements AutoCloseable {
  private static final Duration PROVIDER_EVENT_POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration REPLY_COUNT_INTERVAL = Duration.ofSeconds(1);
  private static final Duration DRAIN_POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration DRAIN_PROGRESS_TIMEOUT = Duration.ofSeconds(20);

  private final WorkloadSettings settings;
  private final List<ProviderSettings> providers;
  private final Path recordDirectory;
  private final GeneratorThread thread = new GeneratorThread();
  private final LiveTasks liveTasks = new LiveTasks();
  private final CompletableFuture<Void> preloaded = new CompletableFuture<>();
  private final EventTailer providerEvents;
  private final EventWriter recorder;
  private final RequestSender sender;
  private final StatusReader statusReader;
  private final TaskDriver driver;
  private final TaskStarter starter;
  private final ListingPoller listingPoller;
  private final TrafficSource traffic;
  private volatile double startRateMultiplier = 1;
  private volatile boolean stopped;

  /** The providers must already be recording into {@code recordDirectory}. */
  public LoadGenerator(
      WorkloadSettings settings,
      List<ProviderSettings> providers,
      TaskClient client,
      ProviderControl providerControl,
      Path recordDirectory,
      LoadShare share) {
    this.settings = settings;
    this.providers = providers;
    this.recordDirectory = recordDirectory;
    providerEvents = new EventTailer(recordDirectory, Component.PROVIDERS);
    recorder = new EventWriter(recordDirectory, Component.CLIENTS);
    sender =
        new RequestSender(thread, recorder, settings.regionShares().size(), client.getFailover());
    statusReader =
        new StatusReader(client, sender, liveTasks, recorder, settings.startsPerSecond());
    driver = new TaskDriver(thread, client, sender, statusReader, liveTasks);
    starter = new TaskStarter(settings, providers, client, sender, driver, recorder, share);
    traffic =
        new TrafficSource(settings, providers, starter, statusReader, sender, liveTasks, driver);
    var operator =
        new SimulatedOperator(providers, providerControl, thread, client, sender, driver);
    listingPoller =
        new ListingPoller(
            thread, client, sender, recorder, operator, settings.operatorDelay(), share);
  }

  /** Starts the load. The future completes when the preload has been acknowledged. */
  public CompletableFuture<Void> start() {
    var preloadPlans =
        new PlanGenerator(settings, providers, new SplittableRandom(settings.seed()));
    var preloader = new Preloader(settings, preloadPlans, starter, sender);
    thread.scheduleRepeatedly(GeneratorThread.TICK_INTERVAL, () -> sendDueRequests(preloader));
    thread.scheduleRepeatedly(
        PROVIDER_EVENT_POLL_INTERVAL,
        () -> providerEvents.readNewEvents(driver::handleProviderEvent));
    thread.scheduleRepeatedly(LagMonitor.INTERVAL, new LagMonitor(Component.CLIENTS, recorder));
    thread.scheduleRepeatedly(REPLY_COUNT_INTERVAL, sender::recordReplyCounts);
    thread.execute(listingPoller::startPoll);
    return thread.propagateFailure(preloaded);
  }

  public LoadProgress getProgress() {
    long nowNanos = System.nanoTime();
    return thread.runQuery(
        () ->
            new LoadProgress(
                driver.getStartedTaskCount(),
                statusReader.getCompletedTaskCount(),
                driver.getCallCount(),
                sender.getRefusedRequestCount(),
                liveTasks.getCount(),
                liveTasks.estimateCount(task -> task.isOverdue(nowNanos)),
                listingPoller.getListedCount()));
  }

  /** Scales the starts and the status reads, for a ramp from 0 to 1. */
  public void setStartRateMultiplier(double multiplier) {
    startRateMultiplier = multiplier;
  }

  /** Returns the action that ends {@code surge}. */
  public Runnable startSurge(Surge surge) {
    Runnable endAction = thread.runQuery(() -> traffic.addSurge(surge));
    return () -> thread.execute(endAction);
  }

  /** Signals the waiting tasks: all, or those whose first call came from one region. */
  public void signalWaitingTasks(OptionalInt ownerRegionIndex) {
    recorder.accept(new SignalBurstStarted(System.nanoTime()));
    thread.execute(() -> driver.signalWaitingTasks(ownerRegionIndex));
  }

  public RestoreRecovery prepareRecovery() {
    return new RestoreRecovery(recordDirectory, providers, thread, driver);
  }

  /**
   * Stops new starts, lets tasks finish for up to {@code drainTimeout}, and reads every final
   * status. If the cluster stops answering it returns, and the checker reports the missing reads.
   */
  public void stopAndDrain(Duration drainTimeout) {
    stopped = true;
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (stopwatch.elapsed().compareTo(drainTimeout) < 0
        && !thread.runQuery(() -> liveTasks.stream().allMatch(LiveTask::awaitsWithheldSignal))) {
      sleepUninterruptibly(DRAIN_POLL_INTERVAL);
    }
    thread.execute(statusReader::readAllFinalStatuses);
    waitWhileDecreasing(liveTasks::getCount);
    // An attempt is recorded when it ends, and the checker must know every write that was sent.
    thread.execute(sender::stopSending);
    int openCount = waitWhileDecreasing(sender::getOpenAttemptCount);
    checkState(openCount == 0, "The client never ended %s requests", openCount);
  }

  @Override
  public void close() {
    try (providerEvents;
        recorder) {
      thread.close();
    }
  }

  /** The rates rise with the preloaded population, which keeps its age distribution stationary. */
  private void sendDueRequests(Preloader preloader) {
    if (stopped) {
      return;
    }
    long nowNanos = System.nanoTime();
    preloader.startDueTasks(nowNanos);
    if (preloader.isFinished()) {
      preloaded.complete(null);
    }
    int omittedCount =
        traffic.sendDueRequests(nowNanos, preloader.getLoadedFraction() * startRateMultiplier);
    if (omittedCount > 0) {
      recorder.accept(new RequestsOmitted(nowNanos, omittedCount));
    }
  }

  /** Returns the count once it is zero or has stopped decreasing. */
  private int waitWhileDecreasing(Supplier<Integer> count) {
    Stopwatch sinceProgress = Stopwatch.createStarted();
    int remainingCount = thread.runQuery(count);
    while (remainingCount > 0 && sinceProgress.elapsed().compareTo(DRAIN_PROGRESS_TIMEOUT) < 0) {
      sleepUninterruptibly(DRAIN_POLL_INTERVAL);
      int previousCount = remainingCount;
      remainingCount = thread.runQuery(count);
      if (remainingCount < previousCount) {
        sinceProgress.reset().start();
      }
    }
    return remainingCount;
  }
}
