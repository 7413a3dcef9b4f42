package dev.baton.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import dev.baton.protocol.json.JsonCodec;
import dev.baton.sdk.BatonClient;
import dev.baton.sdk.BatonWorker;
import dev.baton.sdk.EffectRequest;
import dev.baton.sdk.LocalStep;
import dev.baton.sdk.RetryPolicy;
import dev.baton.sdk.Scope;
import dev.baton.sdk.TaskContext;
import dev.baton.sdk.TaskDefinition;
import dev.baton.sdk.TaskFailedException;
import java.net.SocketTimeoutException;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An operator's actions on real servers, with the SDK's replay. */
@Timeout(120)
class TaskRepairTest extends ServerTestBase {
  private static final String TYPE = "booking";

  private volatile boolean isDefective = true;

  private Integer bookTrip(TaskContext context, Integer amount) {
    context.runEffect("hold", EffectRequest.post("card", "/holds", amount, Integer.class));
    int price = context.runLocalStep("price", Integer.class, () -> isDefective ? -1 : amount);
    if (price < 0) {
      context.sleep("delay", Duration.ofMillis(1));
      throw new IllegalStateException("price=" + price);
    }
    return context.runEffect(
        "capture", EffectRequest.post("card", "/captures", price, Integer.class));
  }

  @Test
  void statusShowsNoSuccessForASignalThatNoCodeRead() throws Exception {
    InProcessCluster cluster = startCluster("a1", "b1", "c1");
    BatonClient client = createClient(cluster, "a1", InProcessCluster.TIMEOUT);
    client.startTask("trip", TYPE, 42);
    client.signalTask("trip", "confirm", true);
    client.signalTask("trip", "change", Map.of("seat", "12A", "result", 1));
    try (var _ =
        BatonWorker.builder(cluster.createEndpoint("a1", "worker"), "a")
            .registerTaskType(
                TYPE,
                1,
                Integer.class,
                (context, amount) ->
                    context
                        .awaitAny(
                            context.startSignalWait("confirm", "confirm", Boolean.class, null),
                            context.startSignalWait(",\"result\":", "change", JsonNode.class, null))
                        .getStepName())
            .start()) {
      assertThat(client.awaitResult("trip", String.class, InProcessCluster.TIMEOUT))
          .isEqualTo("confirm");
    }

    JsonNode status =
        JsonCodec.ENVELOPE.readTree(
            ByteString.copyFromUtf8(cluster.fetchPath("c1", "/v1/tasks/trip").body()));
    assertThat(status.at("/steps/1/result").toString())
        .isEqualTo("{\"outcome\":\"not_applied\",\"interruption\":\"withdrawn\"}");
  }

  @Test
  void resetRepeatsNoEffectAndDeletionKeepsTheId() throws Exception {
    replyPermits.release(100);
    InProcessCluster cluster = startCluster("a1", "b1", "c1");
    BatonClient client = createClient(cluster, "a1", InProcessCluster.TIMEOUT);
    try (var _ =
        BatonWorker.builder(cluster.createEndpoint("a1", "worker"), "a")
            .registerTaskType(TYPE, 1, Integer.class, this::bookTrip)
            .start()) {
      client.startTask("trip", TYPE, 42);
      await()
          .atMost(InProcessCluster.TIMEOUT)
          .until(() -> cluster.fetchPath("b1", "/v1/tasks/trip").body().contains("suspended"));
      isDefective = false;

      assertThat(postAction(cluster, "reset", "'step':'hold',", 409))
          .contains("was sent or may have been", "The step after it is \\\"price");
      postAction(cluster, "delete-payloads", "", 409);
      postAction(cluster, "reset", "'step':'price',", 202);
      assertThat(client.awaitResult("trip", Integer.class, InProcessCluster.TIMEOUT)).isEqualTo(42);
      postAction(cluster, "reset", "'step':'price',", 202);
    }

    JsonNode status =
        JsonCodec.ENVELOPE.readTree(
            ByteString.copyFromUtf8(cluster.fetchPath("c1", "/v1/tasks/trip").body()));
    assertThat(status.path("steps"))
        .map(step -> step.path("name").asText() + step.at("/result/value") + step.path("discarded"))
        .containsExactly("hold", "price-1true", "delaytrue", "price42", "capture");

    postAction(cluster, "delete-payloads", "", 200);
    assertThat(cluster.fetchPath("c1", "/v1/tasks/trip").statusCode()).isEqualTo(404);
    String start = "{\"type\":\"booking\",\"input\":42}";
    assertThat(cluster.sendRequest("c1", "PUT", "/v1/tasks/trip", start).statusCode())
        .isEqualTo(200);
    assertThat(receivedKeys).hasSize(2);
  }

  @Test
  void skipFinishesATaskWhoseLocalChargeAnOperatorHasResolved() throws Exception {
    InProcessCluster cluster = startCluster("a1", "b1", "c1");
    LocalStep<Integer> charge =
        LocalStep.<Integer>of(
                Integer.class,
                _ -> {
                  throw new SocketTimeoutException();
                })
            .withRetryPolicy(RetryPolicy.DEFAULT.withMaxAttempts(1))
            .withCompensation(
                _ ->
                    LocalStep.ofAction(
                        _ -> {
                          throw new TaskFailedException("declined");
                        }));
    TaskDefinition<Integer, Integer> code =
        (context, _) -> {
          Scope leg = context.openScope("leg/1");
          int amount = leg.runLocalStep("charge", charge);
          leg.compensate();
          return amount;
        };
    try (var _ =
            BatonWorker.builder(cluster.createEndpoint("a1", "worker"), "a")
                .registerTaskType(TYPE, 1, Integer.class, code)
                .start();
        var operator = new BatonClient(cluster.createEndpoint("b1", "operator"))) {
      operator.startTask("trip", TYPE, 0);
      JsonNode effect = waitForField(cluster, "/v1/effects?provider=baton:local", "/effects/0");
      assertThat(effect.path("reason").asText()).isEqualTo("attempt_failed");
      String outcomePath = "/v1/effects/" + effect.path("effect_key").asText() + "/outcome";
      String outcome = "{\"outcome\":\"succeeded\",\"body\":42,\"reason\":\"test\"}";
      await()
          .atMost(InProcessCluster.TIMEOUT)
          .until(() -> cluster.sendRequest("c1", "PUT", outcomePath, outcome).statusCode() < 300);
      assertThat(waitForField(cluster, "/v1/tasks/trip", "/uncompensated_steps/0").asText())
          .isEqualTo("leg/1.charge");
      postAction(cluster, "compensations/other/skip", "", 409);

      operator.skipCompensation("trip", "leg/1.charge", "refunded by hand");

      assertThat(waitForField(cluster, "/v1/tasks/trip", "/result").asInt()).isEqualTo(42);
      postAction(cluster, "compensations/leg%2F1.charge/skip", "", 202);
    }
  }

  private static JsonNode waitForField(InProcessCluster cluster, String path, String pointer) {
    return await()
        .atMost(InProcessCluster.TIMEOUT)
        .until(
            () ->
                JsonCodec.ENVELOPE
                    .readTree(ByteString.copyFromUtf8(cluster.fetchPath("c1", path).body()))
                    .at(pointer),
            field -> !field.isMissingNode());
  }

  /** Repeats the request during a change of leader, and returns the reply's body. */
  private static String postAction(
      InProcessCluster cluster, String action, String fields, int expectedStatusCode) {
    String body = ("{" + fields + "'reason':'test'}").replace('\'', '"');
    HttpResponse<String> response =
        await()
            .atMost(InProcessCluster.TIMEOUT)
            .until(
                () -> cluster.sendRequest("b1", "POST", "/v1/tasks/trip/" + action, body),
                reply -> reply.statusCode() != 503);
    assertThat(response.statusCode()).as("%s", response.body()).isEqualTo(expectedStatusCode);
    return response.body();
  }
}
