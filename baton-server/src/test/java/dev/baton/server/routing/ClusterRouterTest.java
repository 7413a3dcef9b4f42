package dev.baton.server.routing;

import static dev.baton.protocol.ResultCode.RESULT_CODE_COMMIT_UNKNOWN;
import static dev.baton.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.baton.protocol.ResultCode.RESULT_CODE_NOT_LEADER;
import static dev.baton.protocol.ResultCode.RESULT_CODE_NO_QUORUM;
import static dev.baton.protocol.ResultCode.RESULT_CODE_OK;
import static dev.baton.protocol.ResultCode.RESULT_CODE_OVERLOADED;
import static dev.baton.protocol.ResultCode.RESULT_CODE_TASK_ID_CONFLICT;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.baton.core.admission.AdmissionController;
import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.Query;
import dev.baton.protocol.QueryResult;
import dev.baton.protocol.ResultCode;
import dev.baton.protocol.ServerLoad;
import dev.baton.protocol.SignalTask;
import dev.baton.protocol.StageDelay;
import dev.baton.protocol.StartTask;
import dev.baton.transport.Lane;
import dev.baton.transport.PeerTransport;
import dev.baton.transport.PeerUnreachableException;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterRouterTest {
  private static final Command START =
      Command.newBuilder().setStartTask(StartTask.newBuilder().setTaskId("trip")).build();
  private static final Query QUERY = Query.newBuilder().setGetSummary(true).build();

  private record Attempt(String nodeName, Consumer<ResultCode> reply, Consumer<Exception> fail) {}

  private final List<Attempt> attempts = new ArrayList<>();
  private final List<ResultCode> results = new ArrayList<>();
  private String leaderName = "b1";
  private List<String> reachableReplicaNames = List.of("a1", "b1", "c1");
  private final List<Long> localRequestIds = new ArrayList<>();
  private long nowNanos;
  private BooleanSupplier localAbandonmentCheck = () -> false;
  private final ScriptedCluster cluster = new ScriptedCluster();
  private final AdmissionController admission = new AdmissionController();
  private final ClusterRouter router =
      new ClusterRouter("a1", cluster, cluster, cluster, admission, () -> nowNanos);

  @Test
  void sendsOneAttemptWhileLeaderIsUnchanged() {
    submitCommand(START);
    runForMillis(1_000);

    attempts.getLast().reply().accept(RESULT_CODE_TASK_ID_CONFLICT);

    assertThat(attempts).map(Attempt::nodeName).containsExactly("b1");
    assertThat(results).containsExactly(RESULT_CODE_TASK_ID_CONFLICT);
  }

  @Test
  void followsNewLeaderWithoutWaitingForSilentOne() {
    submitCommand(START);
    leaderName = "a1";
    runForMillis(25);

    attempts.getLast().reply().accept(RESULT_CODE_OK);
    attempts.getFirst().reply().accept(RESULT_CODE_DUPLICATE);

    assertThat(attempts).map(Attempt::nodeName).containsExactly("b1", "a1");
    assertThat(results).containsExactly(RESULT_CODE_OK);
  }

  @Test
  void givesAllAttemptsOfOneCommandTheSameRequestId() {
    leaderName = "a1";
    submitCommand(START);
    attempts.getLast().reply().accept(RESULT_CODE_NOT_LEADER);
    runForMillis(25);

    submitCommand(START);

    assertThat(localRequestIds).hasSize(3);
    assertThat(localRequestIds.get(1))
        .isEqualTo(localRequestIds.getFirst())
        .isNotEqualTo(localRequestIds.getLast());
  }

  @Test
  void reportsNoQuorumWhenEveryAttemptWasRefused() {
    submitCommand(START);
    attempts.getLast().reply().accept(RESULT_CODE_NOT_LEADER);
    runForMillis(25);
    attempts.getLast().fail().accept(new PeerUnreachableException("b1"));
    leaderName = null;

    runForMillis(1_900);

    assertThat(attempts).hasSize(2);
    assertThat(results).containsExactly(RESULT_CODE_NO_QUORUM);
  }

  @Test
  void reportsCommitUnknownForUnansweredAttempt() {
    submitCommand(START);

    runForMillis(1_900);

    assertThat(results).containsExactly(RESULT_CODE_COMMIT_UNKNOWN);
  }

  @ParameterizedTest
  @EnumSource(names = {"RESULT_CODE_NOT_LEADER", "RESULT_CODE_OVERLOADED"})
  void reportsCommitUnknownWhenRefusalFollowsLostConnection(ResultCode refusal) {
    submitCommand(START);
    attempts.getLast().fail().accept(new IOException("Connection lost"));
    runForMillis(25);
    attempts.getLast().reply().accept(refusal);
    leaderName = null;

    runForMillis(1_900);

    assertThat(results).containsExactly(RESULT_CODE_COMMIT_UNKNOWN);
  }

  @Test
  void refusesQuicklyInMinority() {
    leaderName = null;
    reachableReplicaNames = List.of("a1");

    submitCommand(START);
    runForMillis(200);

    assertThat(results).containsExactly(RESULT_CODE_NO_QUORUM);
  }

  @Test
  void refusesStartsBeforeSignalsUntilPendingRequestsEnd() {
    while (results.isEmpty()) {
      submitCommand(START);
    }

    submitCommand(Command.newBuilder().setSignalTask(SignalTask.getDefaultInstance()).build());
    assertThat(results).containsExactly(RESULT_CODE_OVERLOADED);

    runForMillis(2_000);
    results.clear();
    submitCommand(START);
    assertThat(results).isEmpty();
  }

  @Test
  void forwardsQueryThatLocalReplicaRefuses() {
    submitQuery();
    attempts.getLast().reply().accept(RESULT_CODE_NO_QUORUM);
    runForMillis(25);

    attempts.getLast().reply().accept(RESULT_CODE_OK);

    assertThat(attempts).map(Attempt::nodeName).containsExactly("a1", "b1");
    assertThat(results).containsExactly(RESULT_CODE_OK);
  }

  @Test
  void forwardsQueryWhileLocalReplicaLags() {
    submitQuery();

    runForMillis(1_000);

    assertThat(attempts).map(Attempt::nodeName).containsExactly("a1", "b1");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void retainsNoResultWhileAnotherAttemptIsUnanswered(int answeredIndex) {
    List<WeakReference<QueryResult>> references = new ArrayList<>();
    router.submitQuery(0, QUERY, result -> references.add(new WeakReference<>(result)));
    runForMillis(1_000);

    attempts.remove(answeredIndex).reply().accept(RESULT_CODE_OK);

    assertThat(attempts).hasSize(1);
    assertThat(references).hasSize(1);
    await()
        .atMost(Duration.ofSeconds(30))
        .until(
            () -> {
              System.gc();
              return references.getFirst().refersTo(null);
            });
  }

  @Test
  void avoidsSlowReplicaUntilItAnswersProbeFirst() {
    submitQuery();
    runForMillis(600);
    attempts.getLast().reply().accept(RESULT_CODE_OK);
    attempts.clear();

    submitQuery();
    attempts.getLast().reply().accept(RESULT_CODE_OK);
    assertThat(attempts).map(Attempt::nodeName).containsExactly("b1");

    runForMillis(1_000);
    attempts.clear();
    submitQuery();
    runForMillis(25);
    attempts.getFirst().reply().accept(RESULT_CODE_OK);
    submitQuery();
    assertThat(attempts).map(Attempt::nodeName).containsExactly("a1", "b1", "a1");
  }

  @Test
  void forwardsWaitingQueriesOnceTheirReplicaIsKnownToBeSlow() {
    submitQuery();
    runForMillis(600);
    Attempt hedge = attempts.getLast();
    attempts.clear();
    submitQuery();

    hedge.reply().accept(RESULT_CODE_OK);
    runForMillis(25);

    assertThat(attempts).map(Attempt::nodeName).containsExactly("a1", "b1");
  }

  @Test
  void doesNotWaitForSlowFollowerOfAnotherRegion() {
    leaderName = "c1";
    submitQuery();
    for (int count = 0; count < 2; count++) {
      attempts.getLast().reply().accept(RESULT_CODE_NO_QUORUM);
      runForMillis(25);
    }

    runForMillis(600);

    assertThat(attempts).map(Attempt::nodeName).containsExactly("a1", "c1", "b1", "a1");
  }

  @Test
  void keepsTwoQueryAttemptsOpenAndFollowsNewLeader() {
    submitQuery();
    runForMillis(3_000);
    assertThat(attempts).map(Attempt::nodeName).containsExactly("a1", "b1");

    leaderName = "c1";
    runForMillis(25);
    assertThat(attempts).map(Attempt::nodeName).containsExactly("a1", "b1", "c1");
  }

  @Test
  void refusesQueryOnlyAfterTwoReplicasAreOverloaded() {
    submitQuery();
    for (int count = 0; count < 2; count++) {
      attempts.getLast().reply().accept(RESULT_CODE_OVERLOADED);
      runForMillis(25);
    }

    assertThat(attempts).map(Attempt::nodeName).containsExactly("a1", "b1");
    assertThat(results).containsExactly(RESULT_CODE_OVERLOADED);
  }

  @Test
  void failsQueryWithoutLeaderWithinTwoSeconds() {
    leaderName = null;
    submitQuery();

    runForMillis(1_900);

    assertThat(results).containsExactly(RESULT_CODE_NO_QUORUM);
  }

  @Test
  void hedgesNoQueryUnderOverload() {
    admission.updateLoad(
        ServerLoad.newBuilder()
            .setShardThreads(StageDelay.newBuilder().setStandingMillis(100))
            .build(),
        /* nowNanos= */ 0);
    submitQuery();

    runForMillis(2_000);

    assertThat(attempts).map(Attempt::nodeName).containsExactly("a1");
  }

  @Test
  void dropsQueryWhoseClientHasGone() {
    var isAbandoned = new AtomicBoolean();
    router.submitQuery(0, QUERY, isAbandoned::get, result -> results.add(result.getCode()));
    assertThat(localAbandonmentCheck.getAsBoolean()).isFalse();

    isAbandoned.set(true);
    assertThat(localAbandonmentCheck.getAsBoolean()).isTrue();
    runForMillis(600);

    assertThat(attempts).map(Attempt::nodeName).containsExactly("a1");
    assertThat(results).containsExactly(RESULT_CODE_NO_QUORUM);
  }

  @Test
  void dropsLocalQueryThatHasNotBegunWhenItsClientFailsOver() {
    submitQuery();

    runForMillis(2_500);
    assertThat(localAbandonmentCheck.getAsBoolean()).isFalse();
    runForMillis(25);
    assertThat(localAbandonmentCheck.getAsBoolean()).isTrue();
  }

  @Test
  void backsOffAndEndsQueryThatEveryReplicaRefuses() {
    submitQuery();
    for (int answeredCount = 0; results.isEmpty(); runForMillis(25)) {
      if (answeredCount < attempts.size()) {
        attempts.get(answeredCount++).reply().accept(RESULT_CODE_NO_QUORUM);
      }
    }

    assertThat(Duration.ofNanos(nowNanos)).isLessThan(Duration.ofMillis(2_600));
    assertThat(attempts).hasSizeBetween(10, 20);
  }

  @Test
  void visitsNoQueryThatOnlyWaits() {
    var visitCount = new AtomicInteger();
    router.submitQuery(0, QUERY, () -> visitCount.incrementAndGet() < 0, _ -> {});
    runForMillis(25);
    visitCount.set(0);

    runForMillis(550);

    assertThat(visitCount).hasValue(0);
  }

  private void submitCommand(Command command) {
    router.submitCommand(0, command, result -> results.add(result.getCode()));
  }

  private void submitQuery() {
    router.submitQuery(0, QUERY, result -> results.add(result.getCode()));
  }

  private void runForMillis(int millis) {
    long endNanos = nowNanos + MILLISECONDS.toNanos(millis);
    while (nowNanos < endNanos) {
      nowNanos += ClusterRouter.TICK_INTERVAL.toNanos();
      router.tick();
    }
  }

  /** Records local and forwarded attempts, which the test then answers. */
  private final class ScriptedCluster implements ShardRouter, PeerTransport, ShardLocator {
    @Override
    public void submitCommand(int shard, Command command, Consumer<CommandResult> callback) {
      localRequestIds.add(command.getRequestId());
      var _ =
          recordAttempt("a1").thenApply(ScriptedCluster::buildCommandResult).thenAccept(callback);
    }

    @Override
    public void submitQuery(int shard, Query query, Consumer<QueryResult> callback) {
      var _ = recordAttempt("a1").thenApply(ScriptedCluster::buildQueryResult).thenAccept(callback);
    }

    @Override
    public void submitQuery(
        int shard, Query query, BooleanSupplier isAbandoned, Consumer<QueryResult> callback) {
      localAbandonmentCheck = isAbandoned;
      submitQuery(shard, query, callback);
    }

    @Override
    public CompletableFuture<ByteString> sendRequest(
        String nodeName,
        Lane lane,
        int orderingKey,
        int serviceId,
        ByteString request,
        Duration timeout) {
      return recordAttempt(nodeName)
          .thenApply(
              code ->
                  serviceId == ServiceIds.COMMAND
                      ? buildCommandResult(code).toByteString()
                      : buildQueryResult(code).toByteString());
    }

    private CompletableFuture<ResultCode> recordAttempt(String nodeName) {
      var code = new CompletableFuture<ResultCode>();
      attempts.add(new Attempt(nodeName, code::complete, code::completeExceptionally));
      return code;
    }

    private static CommandResult buildCommandResult(ResultCode code) {
      return CommandResult.newBuilder().setCode(code).build();
    }

    private static QueryResult buildQueryResult(ResultCode code) {
      return QueryResult.newBuilder().setCode(code).build();
    }

    @Override
    public void registerHandler(int serviceId, PeerTransport.Handler handler) {}

    @Override
    public Duration getSilenceDuration(String nodeName) {
      return Duration.ZERO;
    }

    @Override
    public String findLeader(int shard) {
      return leaderName;
    }

    @Override
    public List<String> listReachableReplicas(int shard) {
      return reachableReplicaNames;
    }
  }
}
