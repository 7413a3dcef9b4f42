package dev.baton.sdk.runtime;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import dev.baton.protocol.LabelRules;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepKind;
import dev.baton.protocol.StepRules;
import dev.baton.sdk.EffectRequest;
import dev.baton.sdk.LocalStep;
import dev.baton.sdk.StepFuture;
import dev.baton.sdk.StepRequest;
import dev.baton.sdk.TaskContext;
import dev.baton.sdk.runtime.CompensationStack.Compensation;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The {@link TaskContext} of one execution. */
final class ReplayingContext implements TaskContext {
  /** Keeps the names that the SDK generates apart from users' step names. */
  private static final String GENERATED_NAME_PREFIX = "baton:";

  private final StepScheduler scheduler;
  private final RecordedHistory history;
  private final LocalStepRunner localSteps;
  private final CompensationStack compensations;
  private final InstantSource clock;
  private final Map<List<String>, Integer> occurrenceCountsByName = new HashMap<>();
  private final Map<String, Integer> versionsByChangeId = new HashMap<>();
  private Set<String> labelKeys;
  private boolean isUninterruptible;

  ReplayingContext(
      StepScheduler scheduler,
      RecordedHistory history,
      LocalStepRunner localSteps,
      CompensationStack compensations,
      InstantSource clock) {
    this.scheduler = scheduler;
    this.history = history;
    this.compensations = compensations;
    this.clock = clock;
    this.localSteps = localSteps;
    labelKeys = history.getStartLabelKeys();
  }

  @Override
  public String getTaskId() {
    return scheduler.getExecution().getId().getTaskId();
  }

  @Override
  public boolean isReplaying() {
    return history.getNextStepName() != null;
  }

  @Override
  public <T> StepFuture<T> startEffect(String stepName, EffectRequest<T> request) {
    scheduler.checkCaller();
    request.getSupersededStepNames().forEach(compensations::checkRegistered);
    ScheduledStep<T> future =
        startStep(
            StepDefinitions.createCall(stepName, StepKind.STEP_KIND_EFFECT, request),
            request.getReplyType());
    registerCompensation(future, request.getCompensation(), request.getSupersededStepNames());
    return future;
  }

  @Override
  public <T> StepFuture<T> startQuery(String stepName, EffectRequest<T> request) {
    checkArgument(
        request.getCompensation() == null && request.getSupersededStepNames().isEmpty(),
        "Query \"%s\" must not have a compensation or supersede one",
        stepName);
    return startStep(
        StepDefinitions.createCall(stepName, StepKind.STEP_KIND_QUERY, request),
        request.getReplyType());
  }

  @Override
  public <T> T runLocalStep(String stepName, Class<T> resultType, Callable<T> code) {
    return scheduler.recordValue(
        stepName, resultType, () -> localSteps.callWithoutRetries(stepName, code));
  }

  @Override
  public <T> T runLocalStep(String stepName, LocalStep<T> step) {
    StepDefinition definition =
        StepDefinitions.createLocalStep(stepName)
            .setCompensable(step.getCompensation() != null)
            .build();
    var future =
        new ScheduledStep<>(scheduler, localSteps.runStep(definition, step), step.getResultType());
    registerCompensation(future, step.getCompensation(), List.of());
    return future.get();
  }

  @Override
  public void replaceCompensation(String stepName, StepRequest compensation) {
    scheduler.checkCaller();
    compensations.replaceCompensation(stepName, requireNonNull(compensation, "compensation"));
  }

  @Override
  public void dropCompensation(String stepName) {
    scheduler.checkCaller();
    compensations.replaceCompensation(stepName, null);
  }

  @Override
  public <T> T callUninterruptibly(Supplier<T> code) {
    scheduler.checkCaller();
    boolean wasUninterruptible = isUninterruptible;
    isUninterruptible = true;
    try {
      return code.get();
    } finally {
      isUninterruptible = wasUninterruptible;
    }
  }

  @Override
  public void putLabel(String key, String value) {
    scheduler.checkCaller();
    String error = LabelRules.findError(key, value);
    checkArgument(error == null, "%s", error);
    Set<String> keys = Set.copyOf(Sets.union(labelKeys, Set.of(key)));
    checkArgument(
        keys.size() <= LabelRules.MAX_LABEL_COUNT,
        "Label '%s' exceeds the limit of %s labels",
        key,
        LabelRules.MAX_LABEL_COUNT);
    labelKeys = keys;
    // A label that precedes a recorded step was saved with it, and may have been replaced since.
    if (!isReplaying()) {
      scheduler.getExecution().putLabel(key, value);
    }
  }

  @Override
  public StepFuture<?> startSleep(String stepName, Duration duration) {
    return startStep(
        StepDefinitions.createStep(stepName, StepKind.STEP_KIND_SLEEP, requireNonNull(duration)),
        Void.class);
  }

  @Override
  public <T> T awaitSignal(String signalName, Class<T> valueType, @Nullable Duration timeout) {
    return startSignalWait(generateStepName("", signalName), signalName, valueType, timeout).get();
  }

  @Override
  public <T> StepFuture<T> startSignalWait(
      String stepName, String signalName, Class<T> valueType, @Nullable Duration timeout) {
    StepRules.checkName(signalName);
    return startStep(
        StepDefinitions.createStep(stepName, StepKind.STEP_KIND_SIGNAL, timeout)
            .setSignalName(signalName),
        valueType);
  }

  @Override
  public void awaitAll(List<? extends StepFuture<?>> futures) {
    scheduler.awaitAll(listSteps(futures));
    futures.forEach(future -> unwrapFuture(future).awaitSuccess());
  }

  @Override
  public <F extends StepFuture<?>> F awaitAny(List<F> futures) {
    checkArgument(!futures.isEmpty(), "awaitAny requires at least one future");
    List<Step> steps = listSteps(futures);
    String stepName = generateStepName(GENERATED_NAME_PREFIX, "await-any");
    scheduler.awaitCondition(() -> steps.stream().anyMatch(Step::isCompleted));
    String winnerName =
        scheduler.recordValue(
            stepName,
            String.class,
            () -> scheduler.getExecution().findFirstCommitted(steps).getName());
    return futures.stream()
        .filter(future -> future.getStepName().equals(winnerName))
        .findFirst()
        .orElseThrow(
            () ->
                scheduler.suspendAfterMismatch(
                    "step \"%s\" recorded the winner \"%s\", which is not among the futures"
                        .formatted(stepName, winnerName)));
  }

  @Override
  public Instant getCurrentTime() {
    return scheduler.recordValue(
        generateStepName(GENERATED_NAME_PREFIX, "time"), Instant.class, clock::instant);
  }

  @Override
  public UUID generateUuid() {
    return scheduler.recordValue(
        generateStepName(GENERATED_NAME_PREFIX, "uuid"), UUID.class, UUID::randomUUID);
  }

  @Override
  public int getVersion(String changeId, int latestVersion) {
    scheduler.checkCaller();
    checkArgument(
        latestVersion > INITIAL_VERSION, "latestVersion=%s must be at least 1", latestVersion);
    String stepName = StepRules.deriveName(StepScheduler.VERSION_STEP_PREFIX, changeId, 1);
    if (scheduler.isCompensationOlderThan(stepName)) {
      return INITIAL_VERSION; // Not cached, because a later compensation gets the latest version.
    }
    int version =
        versionsByChangeId.computeIfAbsent(
            changeId,
            unused ->
                isReplaying() && !history.hasStep(stepName)
                    ? INITIAL_VERSION
                    : scheduler.recordValue(stepName, Integer.class, () -> latestVersion));
    if (version > latestVersion) {
      throw scheduler.awaitNewerWorker(
          "step \"%s\" recorded version %d, but latestVersion=%d"
              .formatted(stepName, version, latestVersion));
    }
    return version;
  }

  @Override
  public void reportRetainedBytes(long byteCount) {
    checkArgument(byteCount >= 0, "byteCount=%s is negative", byteCount);
    scheduler.getExecution().setRetainedPayloadBytes(byteCount);
  }

  private <T> ScheduledStep<T> startStep(StepDefinition.Builder definition, Class<T> valueType) {
    definition.setUninterruptible(isUninterruptible);
    return new ScheduledStep<>(scheduler, scheduler.scheduleStep(definition.build()), valueType);
  }

  private <T> void registerCompensation(
      ScheduledStep<T> future,
      @Nullable Function<? super T, ? extends @Nullable StepRequest> compensation,
      List<String> supersededNames) {
    if (compensation != null || !supersededNames.isEmpty()) {
      compensations.addCompensation(
          new Compensation(
              future.step(),
              () -> compensation == null ? null : compensation.apply(future.get()),
              supersededNames));
    }
  }

  /**
   * A compensation function has names of its own, so that it never gets the values of another one,
   * whichever of them have failed or been corrected. A history that has the plain name keeps it.
   */
  private String generateStepName(String prefix, String baseName) {
    scheduler.checkCaller();
    String name = numberStepName("", prefix, baseName);
    String effectName = scheduler.getCompensatedStepName();
    return effectName == null || prefix.isEmpty() || history.hasStep(name)
        ? name
        : StepRules.deriveName(numberStepName(effectName, prefix, baseName) + ":", effectName, 1);
  }

  private String numberStepName(String scope, String prefix, String baseName) {
    return StepRules.deriveName(
        prefix,
        baseName,
        occurrenceCountsByName.merge(List.of(scope, prefix + baseName), 1, Integer::sum));
  }

  private List<Step> listSteps(List<? extends StepFuture<?>> futures) {
    return futures.stream().map(future -> unwrapFuture(future).step()).toList();
  }

  private ScheduledStep<?> unwrapFuture(StepFuture<?> future) {
    if (future instanceof ScheduledStep<?> scheduled && scheduled.scheduler().equals(scheduler)) {
      return scheduled;
    }
    throw new IllegalArgumentException(
        "Step \"" + future.getStepName() + "\" was not started by this TaskContext");
  }
}
