package dev.baton.simulation;

import static com.google.common.base.Preconditions.checkState;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_NOT_SENT;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_UNKNOWN;

import dev.baton.core.port.EffectGateway;
import dev.baton.core.port.ProviderCall;
import dev.baton.core.port.ProviderPolicy;
import dev.baton.core.port.SendPermit;
import dev.baton.core.port.StatusQueryResult;
import dev.baton.protocol.AttemptResult;
import dev.baton.protocol.AttemptStatus;
import dev.baton.protocol.ProviderRequest;
import dev.baton.simulation.raft.Scheduler;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A gateway with little capacity, on its own thread, whose calls sometimes queue for seconds. */
final class SimulatedGateway implements EffectGateway {
  private static final int CAPACITY = 12;
  private static final int REQUEST_TIMEOUT_MILLIS = 2_500;
  private static final int HOLD_INTERVAL_MILLIS = 40;

  private final Cluster cluster;
  private final Scheduler scheduler;
  private final SimulatedThread thread;
  private int reservedCount;

  SimulatedGateway(Cluster cluster, SimulatedThread thread) {
    this.cluster = cluster;
    this.scheduler = cluster.scheduler;
    this.thread = thread;
  }

  @Override
  public ProviderPolicy getPolicy(String provider) {
    return cluster.getProvider(provider).getPolicy();
  }

  @Override
  public Duration getRequestTimeout(String provider) {
    return Duration.ofMillis(REQUEST_TIMEOUT_MILLIS);
  }

  @Override
  public @Nullable String findRequestError(ProviderRequest request, boolean isEffect) {
    return null;
  }

  @Override
  public @Nullable Reservation tryReserve(String provider, String taskId, int requestBytes) {
    if (reservedCount == CAPACITY) {
      return null;
    }
    reservedCount++;
    return new CallReservation();
  }

  @Override
  public boolean tryQueryStatus(
      String provider,
      String taskId,
      String effectKey,
      SendPermit permit,
      Consumer<StatusQueryResult> callback) {
    if (scheduler.drawBoolean(0.5)) {
      return false;
    }
    StatusQueryResult result = cluster.getProvider(provider).queryStatus(effectKey);
    thread.schedule(drawDelayMillis(), () -> callback.accept(result));
    return true;
  }

  private int drawDelayMillis() {
    return scheduler.drawInt(0, scheduler.drawBoolean(0.3) ? 2_000 : 10);
  }

  private final class CallReservation implements Reservation {
    private boolean isReleased;

    @Override
    public void sendCall(ProviderCall call, SendPermit permit, Consumer<AttemptResult> callback) {
      Consumer<AttemptStatus> finish =
          status -> {
            if (!isReleased) {
              release();
              callback.accept(AttemptResult.newBuilder().setStatus(status).build());
            }
          };
      thread.schedule(drawDelayMillis(), () -> tryWrite(call, permit, finish));
    }

    @Override
    public void release() {
      checkState(!isReleased, "A reservation was used twice.");
      isReleased = true;
      reservedCount--;
    }

    private void tryWrite(ProviderCall call, SendPermit permit, Consumer<AttemptStatus> finish) {
      switch (permit.tryConsume()) {
        case HOLD -> thread.schedule(HOLD_INTERVAL_MILLIS, () -> tryWrite(call, permit, finish));
        case DROP -> finish.accept(ATTEMPT_STATUS_NOT_SENT);
        case SEND -> {
          cluster.committedLog.checkCallIsNotStopped(
              TaskProgram.parseTaskId(call.request().getPath()), call.effectKey());
          cluster.committedLog.checkEpoch(
              TaskProgram.parseTaskId(call.request().getPath()), call.ownerEpoch());
          cluster
              .getProvider(call.request().getProvider())
              .transmitCall(call, status -> thread.execute(() -> finish.accept(status)));
          thread.schedule(REQUEST_TIMEOUT_MILLIS, () -> finish.accept(ATTEMPT_STATUS_UNKNOWN));
        }
      }
    }
  }
}
