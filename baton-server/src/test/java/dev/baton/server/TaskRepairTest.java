package dev.baton.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import dev.baton.protocol.json.JsonCodec;
import dev.baton.sdk.BatonClient;
import dev.baton.sdk.BatonWorker;
import dev.baton.sdk.EffectRequest;
import dev.baton.sdk.TaskContext;
import java.net.http.HttpResponse;
import java.time.Duration;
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
