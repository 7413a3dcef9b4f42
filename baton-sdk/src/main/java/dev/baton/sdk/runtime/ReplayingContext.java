package dev.baton.sdk.runtime;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.baton.protocol.LabelRules;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepKind;
import dev.baton.protocol.StepRules;
import dev.baton.protocol.json.JsonCodec;
import dev.baton.sdk.ChildFuture;
import dev.baton.sdk.ChildTask;
import dev.baton.sdk.EffectRequest;
import dev.baton.sdk.JsonPayload;
import dev.baton.sdk.LocalStep;
import dev.baton.sdk.Scope;
import dev.baton.sdk.StepFuture;
import dev.baton.sdk.StepRequest;
import dev.baton.sdk.TaskContext;
import dev.baton.sdk.Update;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The {@link TaskContext} of one execution, or of one of its scopes. */
class ReplayingContext implements TaskContext {
  /** Keeps the names that the SDK generates apart from users' step names. */
  private static final String GENERATED_NAME_PREFIX = "baton:";

  /** What the contexts of one execution share. */
  private static final class SharedState {
    final Map<List<String>, Integer> occurrenceCountsByName = new HashMap<>();
    final Map<String, Integer> versionsByChangeId = new HashMap<>();
    Set<String> labelKeys = Set.of();
    boolean isUninterruptible;
  }

  private static final class ScopeContext extends ReplayingContext implements Scope {
    ScopeContext(ReplayingContext parent, StepScope scope) {
      super(parent, scope);
    }

    @Override
    public boolean compensate() {
      return super.compensateScope();
    }
  }

  private final StepScheduler scheduler;
  private final RecordedHistory history;
  private final LocalStepRunner localSteps;
  private final SignalWaits signalWaits;
  private final CompensationStack compensations;
  private final Supplier<CompensationRunner> compensationRunner;
  private final InstantSource clock;
  private final SharedState shared;
  private final @Nullable StepScope scope;

  ReplayingContext(
      StepScheduler scheduler,
      RecordedHistory history,
      LocalStepRunner localSteps,
      SignalWaits signalWaits,
      CompensationStack compensations,
      Supplier<CompensationRunner> compensationRunner,
      InstantSource clock) {
    this.scheduler = scheduler;
    this.history = history;
    this.compensations = compensations;
    this.compensationRunner = compensationRunner;
    this.clock = clock;
    this.localSteps = localSteps;
    this.signalWaits = signalWaits;
    shared = new SharedState();
    shared.labelKeys = history.getStartLabelKeys();
    scope = null;
  }

  private ReplayingContext(ReplayingContext parent, StepScope scope) {
    scheduler = parent.scheduler;
    history = parent.history;
    compensations = parent.compensations;
    compensationRunner = parent.compensationRunner;
    clock = parent.clock;
    localSteps = parent.localSteps;
    signalWaits = parent.signalWaits;
    shared = parent.shared;
    this.scope = scope;
  }

  @Override
  public Scope openScope(String scopeName) {
    scheduler.checkCaller();
    StepRules.checkName(scopeName);
    return new ScopeContext(this, new StepScope(scope, scopeName));
  }

  @Override
  public long getOwnerEpoch() {
    checkState(scheduler.isRunningAttempt(), "Only a local step's attempt may call getOwnerEpoch");
    return scheduler.getExecution().getId().getEpoch();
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
    List<String> supersededNames = request.getSupersededStepNames();
    if (!supersededNames.isEmpty()) {
      supersededNames =
          supersededNames.stream().map(name -> compensations.resolveStepName(scope, name)).toList();
    }
    ScheduledStep<T> future =
        startStep(
            StepDefinitions.createCall(qualifyName(stepName), StepKind.STEP_KIND_EFFECT, request),
            request.getReplyType());
    registerEffect(future, request.getCompensation(), supersededNames);
    return future;
  }

  @Override
  public <T> StepFuture<T> startQuery(String stepName, EffectRequest<T> request) {
    checkArgument(
        request.getCompensation() == null && request.getSupersededStepNames().isEmpty(),
        "Query \"%s\" must not have a compensation or supersede one",
        stepName);
    return startStep(
        StepDefinitions.createCall(qualifyName(stepName), StepKind.STEP_KIND_QUERY, request),
        request.getReplyType());
  }

  @Override
  public <T> ChildFuture<T> startChildTask(String stepName, ChildTask<T> request) {
    scheduler.checkCaller();
    var child =
        new ScheduledChild<>(
            startStep(
                ScheduledChild.defineStep(scheduler, qualifyName(stepName), request),
                request.getResultType()));
    if (request.getCompensation() != null) {
      registerEffect(child.future(), request.getCompensation(), List.of());
      return child;
    }
    if (scope != null) {
      scope.addEffect(child.future().step());
    }
    compensations.addCompensation(
        child.future().step(), child::buildOwnCompensation, List.of(), scope);
    return child;
  }

  @Override
  public @Nullable String getParentTaskId() {
    return history.getParentTaskId();
  }

  @Override
  public StepFuture<?> startSignalSend(
      String stepName, String taskId, String signalName, @Nullable Object value) {
    StepRules.checkName(taskId);
    StepRules.checkName(signalName);
    return startStep(
        StepDefinitions.createStep(qualifyName(stepName), StepKind.STEP_KIND_SEND_SIGNAL, null)
            .setTargetTaskId(taskId)
            .setSignalName(signalName)
            .setSignalValue(Payloads.encodeValue(value)),
        Void.class);
  }

  @Override
  public <T> T runLocalStep(String stepName, Class<T> resultType, Callable<T> code) {
    return runLocalEffect(
        stepName, LocalStep.of(resultType, attempt -> code.call()), /* suspendsOnFailure= */ true);
  }

  @Override
  public <T> T runLocalStep(String stepName, LocalStep<T> step) {
    return runLocalEffect(stepName, step, /* suspendsOnFailure= */ false);
  }

  @Override
  public <T> T computeValue(String stepName, Class<T> resultType, Callable<T> code) {
    Payloads.checkType(resultType);
    String name = qualifyName(stepName);
    if (history.hasStep(name)) {
      // Earlier code may have left the step open as a local effect.
      return runLocalStep(stepName, resultType, code);
    }
    return scheduler.recordValue(
        name,
        resultType,
        () -> {
          scheduler.requireOwnership();
          return scheduler.callLocalCode(name, code);
        });
  }

  @Override
  public void replaceCompensation(String stepName, StepRequest compensation) {
    scheduler.checkCaller();
    compensations.replaceCompensation(
        compensations.resolveStepName(scope, stepName),
        requireNonNull(compensation, "compensation"));
  }

  @Override
  public void dropCompensation(String stepName) {
    scheduler.checkCaller();
    compensations.replaceCompensation(compensations.resolveStepName(scope, stepName), null);
  }

  @Override
  public <T> T callUninterruptibly(Supplier<T> code) {
    scheduler.checkCaller();
    boolean wasUninterruptible = shared.isUninterruptible;
    shared.isUninterruptible = true;
    try {
      return code.get();
    } finally {
      shared.isUninterruptible = wasUninterruptible;
    }
  }

  @Override
  public void putLabel(String key, String value) {
    scheduler.checkCaller();
    String error = LabelRules.findError(key, value);
    checkArgument(error == null, "%s", error);
    Set<String> keys = Set.copyOf(Sets.union(shared.labelKeys, Set.of(key)));
    checkArgument(
        keys.size() <= LabelRules.MAX_LABEL_COUNT,
        "Label '%s' exceeds the limit of %s labels",
        key,
        LabelRules.MAX_LABEL_COUNT);
    shared.labelKeys = keys;
    // A label that precedes a recorded step was saved with it, and may have been replaced since.
    if (!isReplaying()) {
      scheduler.getExecution().putLabel(key, value);
    }
  }

  @Override
  public StepFuture<?> startSleep(String stepName, Duration duration) {
    return startStep(
        StepDefinitions.createStep(
            qualifyName(stepName), StepKind.STEP_KIND_SLEEP, requireNonNull(duration)),
        Void.class);
  }

  @Override
  public <T> T awaitSignal(String signalName, Class<T> valueType, @Nullable Duration timeout) {
    StepDefinition definition =
        defineWait(
            StepKind.STEP_KIND_SIGNAL,
            generateStepName("", signalName),
            signalName,
            valueType,
            timeout);
    return signalWaits.scheduleWait(definition, valueType).get();
  }

  @Override
  public <T> StepFuture<T> startSignalWait(
      String stepName, String signalName, Class<T> valueType, @Nullable Duration timeout) {
    return signalWaits.startWait(
        defineWait(
            StepKind.STEP_KIND_SIGNAL, qualifyName(stepName), signalName, valueType, timeout),
        valueType);
  }

  @Override
  public <T> Update<T> awaitUpdate(
      String updateName, Class<T> valueType, @Nullable Duration timeout) {
    StepDefinition definition =
        defineWait(
            StepKind.STEP_KIND_UPDATE,
            generateStepName("", updateName),
            updateName,
            valueType,
            timeout);
    return signalWaits.getUpdateWaits().startWait(definition, valueType).get();
  }

  @Override
  public <T> StepFuture<Update<T>> startUpdateWait(
      String stepName, String updateName, Class<T> valueType, @Nullable Duration timeout) {
    StepDefinition definition =
        defineWait(
            StepKind.STEP_KIND_UPDATE, qualifyName(stepName), updateName, valueType, timeout);
    return signalWaits.getUpdateWaits().startWait(definition, valueType);
  }

  private StepDefinition defineWait(
      StepKind kind,
      String stepName,
      String signalName,
      Class<?> valueType,
      @Nullable Duration timeout) {
    StepRules.checkName(signalName);
    Payloads.checkType(valueType);
    return StepDefinitions.createStep(stepName, kind, timeout)
        .setSignalName(signalName)
        .setUninterruptible(shared.isUninterruptible)
        .build();
  }

  @Override
  public void awaitAll(List<? extends StepFuture<?>> futures) {
    forEachWait(futures, SignalWaits.Wait::markRead);
    awaitSteps(futures, SignalWaits.AFTER_HISTORY, scheduler::awaitAll);
    finishAwaiting(futures, futures);
    futures.forEach(future -> unwrapFuture(future, SignalWaits.AFTER_HISTORY).awaitSuccess());
  }

  @Override
  public <F extends StepFuture<?>> F awaitAny(List<F> futures) {
    checkArgument(!futures.isEmpty(), "awaitAny requires at least one future");
    String stepName = generateStepName(GENERATED_NAME_PREFIX, "await-any");
    forEachWait(futures, SignalWaits.Wait::markAwaited);
    List<Step> steps =
        awaitSteps(
            futures,
            history.findStepIndex(stepName),
            candidates ->
                scheduler.awaitCondition(() -> candidates.stream().anyMatch(Step::isCompleted)));
    String winnerName =
        scheduler.recordValue(
            stepName,
            String.class,
            () ->
                futures
                    .get(steps.indexOf(scheduler.getExecution().findFirstCommitted(steps)))
                    .getStepName());
    F winner =
        futures.stream()
            .filter(future -> future.getStepName().equals(winnerName))
            .findFirst()
            .orElseThrow(
                () ->
                    scheduler.suspendAfterMismatch(
                        "step \"%s\" recorded the winner \"%s\", which is not among the futures"
                            .formatted(stepName, winnerName)));
    forEachWait(List.of(winner), SignalWaits.Wait::markRead);
    forEachWait(futures, SignalWaits.Wait::markLost);
    finishAwaiting(futures, List.of(winner));
    return winner;
  }

  /** Repeats {@code wait} after each malformed update, and returns the steps that it last got. */
  @CanIgnoreReturnValue
  private List<Step> awaitSteps(
      List<? extends StepFuture<?>> futures, int stepIndex, Consumer<List<Step>> wait) {
    UpdateWaits updateWaits = signalWaits.findUpdateWaits();
    if (updateWaits != null) {
      updateWaits.startAwaiting(futures);
    }
    while (true) {
      List<Step> steps = listSteps(futures, stepIndex);
      wait.accept(steps);
      if (updateWaits == null || !updateWaits.rejectMalformedUpdates(futures)) {
        return steps;
      }
    }
  }

  private void finishAwaiting(
      List<? extends StepFuture<?>> futures, List<? extends StepFuture<?>> winners) {
    UpdateWaits updateWaits = signalWaits.findUpdateWaits();
    if (updateWaits != null) {
      updateWaits.finishAwaiting(futures, winners);
    }
  }

  @Override
  @SuppressWarnings("TypeParameterUnusedInFormals")
  public <T> T continueAsNewRun(@Nullable Object input) {
    scheduler.checkCaller();
    checkState(
        getParentTaskId() == null && scheduler.getCompensatedStepName() == null,
        "A child task or a compensation function must not call continueAsNewRun");
    ByteString json = Payloads.encodeValue(input);
    if (input instanceof JsonPayload) {
      JsonCodec.PAYLOAD.readTree(json); // Throws unless it is exactly one value.
    }
    throw new NewRunError(json);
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
        shared.versionsByChangeId.computeIfAbsent(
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
    definition.setUninterruptible(shared.isUninterruptible);
    return new ScheduledStep<>(scheduler, scheduler.scheduleStep(definition.build()), valueType);
  }

  private String qualifyName(String stepName) {
    return StepScope.qualifyName(scope, stepName);
  }

  private boolean compensateScope() {
    String name = requireNonNull(scope).getName();
    scheduler.checkCaller();
    checkState(
        scheduler.getCompensatedStepName() == null,
        "A compensation function must not compensate scope \"%s\"",
        name);
    return compensationRunner
        .get()
        .compensateScope(scope, generateStepName(GENERATED_NAME_PREFIX + "compensated:", name));
  }

  /** The steps of a compensation function run although the task is stopping. */
  private <T> T runLocalEffect(String stepName, LocalStep<T> request, boolean suspendsOnFailure) {
    Payloads.checkType(request.getResultType());
    StepDefinition definition =
        StepDefinitions.createLocalEffect(qualifyName(stepName))
            .setCompensable(request.getCompensation() != null)
            .setUninterruptible(
                shared.isUninterruptible || scheduler.getCompensatedStepName() != null)
            .build();
    Function<Step, ScheduledStep<T>> createFuture =
        step -> new ScheduledStep<>(scheduler, step, request.getResultType());
    Step step =
        localSteps.runStep(
            definition,
            request,
            suspendsOnFailure,
            scheduled ->
                registerEffect(
                    createFuture.apply(scheduled), request.getCompensation(), List.of()));
    return createFuture.apply(step).get();
  }

  private <T> void registerEffect(
      ScheduledStep<T> future,
      @Nullable Function<? super T, ? extends @Nullable StepRequest> compensation,
      List<String> supersededNames) {
    if (scope != null) {
      scope.addEffect(future.step());
    }
    if (compensation != null || !supersededNames.isEmpty()) {
      compensations.addCompensation(
          future.step(),
          () -> compensation == null ? null : compensation.apply(future.getAppliedValue()),
          supersededNames,
          scope);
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

  private String numberStepName(String effectName, String prefix, String baseName) {
    return StepRules.deriveName(
        prefix,
        baseName,
        shared.occurrenceCountsByName.merge(
            List.of(effectName, prefix + baseName), 1, Integer::sum));
  }

  private static void forEachWait(
      List<? extends StepFuture<?>> futures, Consumer<SignalWaits.Wait<?>> action) {
    for (StepFuture<?> future : futures) {
      if (UpdateWaits.unwrapFuture(future) instanceof SignalWaits.Wait<?> wait) {
        action.accept(wait);
      }
    }
  }

  /** Returns the steps that stand for {@code futures} at {@code stepIndex}. */
  private List<Step> listSteps(List<? extends StepFuture<?>> futures, int stepIndex) {
    return futures.stream().map(future -> unwrapFuture(future, stepIndex).step()).toList();
  }

  private ScheduledStep<?> unwrapFuture(StepFuture<?> future, int stepIndex) {
    if (UpdateWaits.unwrapFuture(future) instanceof SignalWaits.Wait<?> wait
        && wait.getScheduler().equals(scheduler)) {
      return wait.renewIfWithdrawn(stepIndex);
    }
    if (future instanceof ScheduledChild<?> child) {
      return unwrapFuture(child.future(), stepIndex);
    }
    if (future instanceof ScheduledStep<?> scheduled && scheduled.scheduler().equals(scheduler)) {
      return scheduled;
    }
    throw new IllegalArgumentException(
        "Step \"" + future.getStepName() + "\" was not started by this TaskContext");
  }
}
