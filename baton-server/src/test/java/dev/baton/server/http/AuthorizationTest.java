package dev.baton.server.http;

import static dev.baton.server.http.ApiFixture.assertProblem;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import dev.baton.server.config.SecurityConfig.Mode;
import dev.baton.server.http.exchange.HttpLimits;
import dev.baton.server.security.CertificateAuthority;
import dev.baton.server.security.TestCredentials;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class AuthorizationTest {
  private static final List<String> ROLES =
      List.of("client", "worker", "webhook", "metrics", "observer", "viewer", "backup", "operator");
  private static final String OUTCOME_PATH = "/v1/effects/" + Samples.CAPTURE_KEY + "/outcome";

  /** The method, path and allowed roles of every operation that needs a token. */
  private static final String PERMISSIONS =
      """
      GET /v1/tasks client observer viewer operator
      PUT /v1/tasks/{id} client operator
      GET /v1/tasks/{id} client observer viewer operator
      GET /v1/tasks/{id}/events client observer viewer operator
      GET /v1/tasks/{id}/history client viewer operator
      PUT /v1/tasks/{id}/signals/{name} client operator
      PUT /v1/tasks/{id}/signals/{name}/{signal_id} client operator
      PUT /v1/tasks/{id}/updates/{name}/{update_id} client operator
      POST /v1/tasks/{id}/cancel client operator
      POST /v1/tasks/{id}/retry operator
      POST /v1/tasks/{id}/terminate operator
      POST /v1/tasks/{id}/reset operator
      POST /v1/tasks/{id}/release operator
      POST /v1/tasks/{id}/compensations/{step_name}/skip operator
      POST /v1/tasks/{id}/delete-payloads operator
      GET /v1/schedules client observer viewer operator
      PUT /v1/schedules/{id} client operator
      GET /v1/schedules/{id} client observer viewer operator
      DELETE /v1/schedules/{id} client operator
      POST /v1/bulk/retry operator
      POST /v1/bulk/cancel operator
      POST /v1/bulk/terminate operator
      POST /v1/bulk/release operator
      GET /v1/effects observer viewer operator
      POST /v1/effects/outcomes operator
      POST /v1/effects/resends operator
      POST /v1/effects/{effect_key}/resend operator
      GET /v1/effects/{effect_key} observer viewer operator
      PUT /v1/effects/{effect_key}/outcome webhook operator
      POST /v1/effects/{effect_key}/acknowledge operator
      GET /v1/providers observer viewer operator
      POST /v1/providers/{name}/pause operator
      POST /v1/providers/{name}/resume operator
      POST /v1/cluster/accept-data-loss operator
      POST /v1/cluster/confirm-disks operator
      GET /v1/token client worker webhook metrics observer viewer backup operator
      GET /v1/cluster observer viewer operator
      PUT /v1/cluster/nodes/{name} operator
      POST /v1/cluster/nodes/{name}/drain operator
      POST /v1/cluster/regions/{name}/evacuate operator
      POST /v1/cluster/regions/{name}/restore operator
      POST /v1/cluster/nodes/{name}/remove operator
      GET /v1/backup backup operator
      POST /v1/backup/pause-messages backup operator
      POST /v1/backup/resume-messages backup operator
      PUT /v1/backup/nodes/{node}/shards/{shard}/checkpoints/{checkpoint_id} backup operator
      POST /v1/backup/nodes/{node}/shards/{shard}/checkpoints/{checkpoint_id}/renew backup operator
      POST /v1/backup/nodes/{node}/shards/{shard}/checkpoints/{checkpoint_id}/close backup operator
      GET /v1/backup/nodes/{node}/shards/{shard}/checkpoints/{checkpoint_id}/files/{file_id} backup operator
      GET /metrics metrics observer viewer operator
      GET /v1/worker worker
      """;

  @TempDir Path directory;
  @AutoClose private ApiFixture api;

  @BeforeEach
  void startApi() throws Exception {
    api = new ApiFixture(directory, Mode.SECURE, HttpLimits.DEFAULT);
  }

  @Test
  void refusesEachRoleEverywhereItDoesNotBelong() throws Exception {
    for (String permission : PERMISSIONS.lines().toList()) {
      List<String> words = Splitter.on(' ').splitToList(permission);
      String method = words.get(0);
      String path = words.get(1).replaceAll("\\{\\w+}", "card");
      assertProblem(api.sendRequest(method, path, ""), 401, "UNAUTHENTICATED", "required");
      assertProblem(
          api.sendRequest(method, path, "", "Authorization", "Bearer x"),
          401,
          "UNAUTHENTICATED",
          "not in");
      for (String role : ROLES) {
        int submissionCount = countSubmissions();
        var response = sendRequest(role.replace("webhook", "webhook-card"), method, path, "");
        if (words.contains(role)) {
          assertThat(response.statusCode()).as("%s: %s", role, permission).isIn(200, 202, 400, 404);
        } else {
          assertProblem(response, 403, "FORBIDDEN", role);
          assertThat(countSubmissions()).isEqualTo(submissionCount);
        }
      }
    }
  }

  @Test
  void openApiDocumentStatesTheSameRoles() throws Exception {
    List<String> documented = new ArrayList<>(List.of("GET /v1/worker worker"));
    for (var path : api.getJson("/openapi.json").path("paths").properties()) {
      for (var operation : path.getValue().properties()) {
        List<String> roles =
            operation.getValue().path("x-roles").valueStream().map(JsonNode::asText).toList();
        if (!roles.isEmpty()) {
          documented.add(operation.getKey() + " " + path.getKey() + " " + String.join(" ", roles));
        }
      }
    }

    assertThat(documented)
        .usingElementComparator(String.CASE_INSENSITIVE_ORDER)
        .containsExactlyInAnyOrderElementsOf(PERMISSIONS.lines().toList());
  }

  @Test
  void webhookResolvesOnlyEffectsOfItsProviderAndIsJournaled() throws Exception {
    String body = "{\"outcome\":\"succeeded\",\"reason\":\"event 7\"}";

    assertProblem(
        sendRequest("webhook-hotel", "PUT", OUTCOME_PATH, body),
        403,
        "FORBIDDEN",
        "provider=hotel");
    assertThat(api.cluster.commands).isEmpty();

    assertThat(sendRequest("webhook-card", "PUT", OUTCOME_PATH, body).statusCode()).isEqualTo(200);
    var attribution = api.cluster.commands.getLast().getResolveEffect().getAttribution();
    assertThat(attribution.getActor()).isEqualTo("webhook-card");
    assertThat(attribution.getReason()).isEqualTo("event 7");
  }

  @Test
  void refusesPlaintext() {
    var request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + api.port + "/healthz"));

    assertThatThrownBy(
            () -> api.client.send(request.build(), HttpResponse.BodyHandlers.discarding()))
        .isInstanceOf(IOException.class);
  }

  @Test
  void reloadReplacesTheCertificateAndRevokesTokens() throws Exception {
    Certificate originalCertificate = fetchCertificate();
    var tls = api.config.security().tls();
    CertificateAuthority.loadAuthority(tls.caFile(), directory.resolve("ca.key"))
        .issueCertificate(api.config.getNode("a1"), List.of(), tls);

    api.reloadWithoutToken("viewer");

    assertThat(fetchCertificate()).isNotEqualTo(originalCertificate);
    assertThat(sendRequest("viewer", "GET", "/v1/cluster", "").statusCode()).isEqualTo(401);
    assertThat(sendRequest("operator", "GET", "/v1/cluster", "").statusCode()).isEqualTo(200);
  }

  private Certificate fetchCertificate() throws Exception {
    var factory = TestCredentials.createClientContext(directory).getSocketFactory();
    try (var socket = (SSLSocket) factory.createSocket("127.0.0.1", api.port)) {
      return socket.getSession().getPeerCertificates()[0];
    }
  }

  private int countSubmissions() {
    return api.cluster.commands.size() + api.cluster.queries.size();
  }

  private HttpResponse<String> sendRequest(
      String tokenName, String method, String path, String body) throws Exception {
    return api.sendRequest(
        method, path, body, "Authorization", "Bearer " + api.readToken(tokenName));
  }
}
