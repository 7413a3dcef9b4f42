package dev.baton.replica.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeartbeatCoalescerTest {
  private static final long TERM = 2;
  private static final AppendEntriesRequest HEARTBEAT =
      AppendEntriesRequest.newBuilder().setTerm(TERM).buildPartial();
  private static final AppendEntriesResponse SUCCESS = buildResponse(TERM, true);

  private final List<CompletableFuture<AppendEntriesResponse>> sentHeartbeats = new ArrayList<>();
  private long nowNanos;
  private final HeartbeatCoalescer coalescer =
      new HeartbeatCoalescer(
          () -> nowNanos,
          _ -> {
            sentHeartbeats.add(new CompletableFuture<>());
            return sentHeartbeats.getLast();
          });

  @Test
  void answersHeartbeatOnlyWithEntryThatWasSentAfterIt() {
    observeRoundTrip(40);
    var earlierEntry = sendEntry();
    var heartbeat = coalescer.sendHeartbeat(HEARTBEAT);
    var laterEntry = sendEntry();

    earlierEntry.complete(SUCCESS);
    assertThat(heartbeat).isNotDone();
    laterEntry.complete(SUCCESS);
    advanceClock(1_000);

    assertThat(heartbeat).isCompletedWithValue(SUCCESS);
    assertThat(sentHeartbeats).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"2, false", "3, false", "3, true", "1, true"})
  void sendsHeartbeatThatEntryDidNotConfirm(long responseTerm, boolean success) {
    observeRoundTrip(40);
    var heartbeat = coalescer.sendHeartbeat(HEARTBEAT);

    sendEntry().complete(buildResponse(responseTerm, success));
    advanceClock(300);

    assertThat(heartbeat).isNotDone();
    sentHeartbeats.getFirst().completeExceptionally(new IllegalStateException());
    assertThat(heartbeat).isCompletedExceptionally();
  }

  @Test
  void sendsHeartbeatIfNoEntryFollows() {
    observeRoundTrip(40);
    var heartbeat = coalescer.sendHeartbeat(HEARTBEAT);
    assertThat(sentHeartbeats).isEmpty();

    advanceClock(50);
    sentHeartbeats.getFirst().complete(SUCCESS);

    assertThat(heartbeat).isCompletedWithValue(SUCCESS);
  }

  @Test
  void doesNotDelayHeartbeatToNearFollower() {
    observeRoundTrip(1);

    assertThat(coalescer.sendHeartbeat(HEARTBEAT)).isSameAs(sentHeartbeats.getFirst());
  }

  private void observeRoundTrip(long durationMillis) {
    var entry = sendEntry();
    advanceClock(durationMillis);
    entry.complete(SUCCESS);
  }

  private CompletableFuture<AppendEntriesResponse> sendEntry() {
    var response = new CompletableFuture<AppendEntriesResponse>();
    var _ = coalescer.sendEntries(() -> response);
    return response;
  }

  private void advanceClock(long durationMillis) {
    nowNanos += MILLISECONDS.toNanos(durationMillis);
    coalescer.handleTick();
  }

  private static AppendEntriesResponse buildResponse(long term, boolean success) {
    return AppendEntriesResponse.newBuilder().setTerm(term).setSuccess(success).build();
  }
}
