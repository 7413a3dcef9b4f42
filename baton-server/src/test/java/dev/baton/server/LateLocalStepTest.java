package dev.baton.server;

import static dev.baton.server.InProcessCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.baton.sdk.BatonClient;
import dev.baton.sdk.BatonWorker;
import dev.baton.sdk.LocalStep;
import dev.baton.sdk.RetryPolicy;
import dev.baton.sdk.TaskDefinition;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.net.http.HttpResponse;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An attempt that ignores interrupts, as that of a paused process does, and finishes late. */
@Timeout(120)
class LateLocalStepTest extends ServerTestBase {
  private static final String TYPE = "order";

  private final CompletableFuture<Boolean> attemptStarted = new CompletableFuture<>();
  private final CompletableFuture<Boolean> attemptResumed = new CompletableFuture<>();
  private final CompletableFuture<String> chargeKey = new CompletableFuture<>();
  private final Queue<Integer> refundedAmounts = new ConcurrentLinkedQueue<>();

  /** A database row that is written with {@code WHERE epoch <= ?}. */
  private static final class FencedRow {
    private String state = "";
    private long epoch;

    synchronized boolean updateState(String newState, long ownerEpoch) {
      if (epoch > ownerEpoch) {
        return false;
      }
      state = newState;
      epoch = ownerEpoch;
      return true;
    }

    synchronized String getState() {
      return state;
    }
  }

  /** Returns whether this was the first attempt. */
  private boolean pauseFirstAttempt() {
    return attemptStarted.complete(true) && attemptResumed.join();
  }

  private static BatonWorker startWorker(InProcessCluster cluster, TaskDefinition<Integer, ?> code)
      throws IOException {
    return BatonWorker.builder(cluster.createEndpoint("a1", "worker"), "a")
        .registerTaskType(TYPE, 1, Integer.class, code)
        .start();
  }

  @Test
  void ownerEpochFencesTheWriteOfAFormerOwner() throws Exception {
    InProcessCluster cluster = startCluster("a1", "b1", "c1");
    BatonClient client = createClient(cluster, "a1", TIMEOUT);
    var row = new FencedRow();
    var lateWrite = new CompletableFuture<Boolean>();
    TaskDefinition<Integer, Boolean> code =
        (context, _) -> {
          context.runLocalStep(
              "mark-pending",
              Boolean.class,
              () -> {
                boolean isLate = pauseFirstAttempt();
                boolean isWritten = row.updateState("pending", context.getOwnerEpoch());
                return isLate && lateWrite.complete(isWritten);
              });
          return context.runLocalStep(
              "mark-paid",
              LocalStep.of(
                  Boolean.class, attempt -> row.updateState("paid", attempt.ownerEpoch())));
        };
    try (var _ = startWorker(cluster, code)) {
      client.startTask("order", TYPE, 0);
      attemptStarted.get();
    }
    try (var _ = startWorker(cluster, code)) {
      assertThat(client.awaitResult("order", Boolean.class, TIMEOUT)).isTrue();
    } finally {
      attemptResumed.complete(true);
    }

    assertThat(lateWrite.get()).isFalse();
    assertThat(row.getState()).isEqualTo("paid");
  }

  @Test
  void compensatesAnAttemptThatSucceedsAfterNotApplied() throws Exception {
    InProcessCluster cluster = startCluster("a1", "b1", "c1");
    BatonClient client = createClient(cluster, "a1", TIMEOUT);
    LocalStep<Integer> charge = createCharge(() -> pauseFirstAttempt() ? 42 : 0);
    try (var _ = startWorker(cluster, (context, _) -> context.runLocalStep("charge", charge))) {
      client.startTask("order", TYPE, 0);
      attemptStarted.get();
      declareNotApplied(cluster);

      attemptResumed.complete(true);

      waitForFailure(cluster, "compensate:charge");
    } finally {
      attemptResumed.complete(true);
    }
    assertThat(refundedAmounts).containsExactly(42);
  }

  @Test
  void compensatesAFailedTaskWhoseStepIsLaterReportedAsSucceeded() throws Exception {
    InProcessCluster cluster = startCluster("a1", "b1", "c1");
    BatonClient client = createClient(cluster, "a1", TIMEOUT);
    LocalStep<Integer> charge =
        createCharge(
            () -> {
              throw new SocketTimeoutException();
            });
    try (var _ = startWorker(cluster, (context, _) -> context.runLocalStep("charge", charge))) {
      client.startTask("order", TYPE, 0);
      await()
          .atMost(TIMEOUT)
          .until(() -> cluster.fetchPath("c1", "/v1/effects").body().contains("attempt_failed"));
      declareNotApplied(cluster);
      waitForFailure(cluster, "charge");

      saveOutcome(cluster, "'outcome':'succeeded','body':42", /* expectedStatusCode= */ 409);

      waitForFailure(cluster, "compensate:charge");
    }
    assertThat(refundedAmounts).containsExactly(42);
  }

  private LocalStep<Integer> createCharge(Callable<Integer> code) {
    return LocalStep.of(
            Integer.class,
            attempt -> {
              chargeKey.complete(attempt.idempotencyKey());
              return code.call();
            })
        .withRetryPolicy(RetryPolicy.DEFAULT.withMaxAttempts(1))
        .withCompensation(amount -> LocalStep.ofAction(_ -> refundedAmounts.add(amount)));
  }

  private void declareNotApplied(InProcessCluster cluster) throws Exception {
    saveOutcome(
        cluster, "'outcome':'not_applied','sender_off':true", /* expectedStatusCode= */ 200);
  }

  private void saveOutcome(InProcessCluster cluster, String fields, int expectedStatusCode)
      throws Exception {
    String path = "/v1/effects/" + chargeKey.get() + "/outcome";
    String body = ("{" + fields + ",'reason':'test'}").replace('\'', '"');
    HttpResponse<String> response =
        await()
            .atMost(TIMEOUT)
            .until(
                () -> cluster.sendRequest("b1", "PUT", path, body),
                reply -> reply.statusCode() != 503);
    assertThat(response.statusCode()).as("%s", response.body()).isEqualTo(expectedStatusCode);
  }

  private static void waitForFailure(InProcessCluster cluster, String stepName) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(cluster.fetchPath("c1", "/v1/tasks/order").body())
                    .contains("\"state\":\"failed\"", "\"name\":\"" + stepName + "\""));
  }
}
