package dev.baton.server;

import static dev.baton.server.InProcessCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.baton.sdk.BatonClient;
import java.net.http.HttpResponse;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** A resend through the HTTP API of three servers. */
class EffectResendTest extends ServerTestBase {
  @Test
  void sendsOneMoreAttemptForRepeatsInEveryRegion() throws Exception {
    InProcessCluster cluster = startCluster("a1", "b1", "c1");
    BatonClient client = createClient(cluster, "a1", TIMEOUT);
    client.startTask("trip", TASK_TYPE, 7);
    String key = await().atMost(TIMEOUT).until(receivedKeys::peek, Objects::nonNull);
    HttpResponse<String> refusal =
        cluster.sendRequest(
            "b1", "PUT", "/v1/effects/" + key + "/outcome", "{\"outcome\": \"not_applied\"}");
    assertThat(refusal.statusCode()).isEqualTo(409);
    assertThat(refusal.body()).contains("CALL_IN_FLIGHT", "check the provider's records again");
    replyStatusCode = 500;
    replyPermits.release();
    await()
        .atMost(TIMEOUT)
        .until(() -> cluster.fetchPath("b1", "/v1/effects").body().contains(key));
    replyStatusCode = 200;
    String bulkRequest = "{\"effect_keys\": [\"%s\"], \"reason\": \"No record\", \"dry_run\": %b}";
    assertThat(
            cluster
                .sendRequest("c1", "POST", "/v1/effects/resends", bulkRequest.formatted(key, true))
                .body())
        .contains("\"saved\":false", "\"reason\":\"ambiguous_response\"");

    try (var operator = new BatonClient(cluster.createEndpoint("a1", "operator"), TIMEOUT)) {
      operator.resendEffect(key, 1, "No record");
    }
    String request = "{\"attempt\": 1, \"reason\": \"No record\"}";
    assertThat(
            cluster
                .sendRequest("b1", "POST", "/v1/effects/" + key + "/resend", request)
                .statusCode())
        .isEqualTo(202);
    replyPermits.release();

    assertThat(client.awaitResult("trip", Integer.class, TIMEOUT)).isEqualTo(7);
    assertThat(
            cluster
                .sendRequest("c1", "POST", "/v1/effects/resends", bulkRequest.formatted(key, false))
                .body())
        .contains("\"repeated\":true");
    assertThat(receivedKeys).containsExactly(key, key);
    assertThat(cluster.fetchPath("a1", "/v1/effects/" + key).body()).contains("\"resent_by\"");
    assertThat(
            cluster
                .sendRequest("b1", "POST", "/v1/effects/" + key + "/resend", "{\"reason\": \"x\"}")
                .statusCode())
        .isEqualTo(400);
  }
}
