package dev.baton.server.http;

import static dev.baton.server.http.ApiFixture.assertProblem;
import static dev.baton.server.http.ApiFixture.parseJson;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.ResolveEffect;
import dev.baton.protocol.ResultCode;
import dev.baton.protocol.ShardSummary;
import dev.baton.protocol.TaskFilter;
import dev.baton.protocol.TaskState;
import dev.baton.server.config.SecurityConfig.Mode;
import dev.baton.server.http.exchange.HttpLimits;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class OperatorApiTest {
  @AutoClose private ApiFixture api;

  @BeforeEach
  void startApi(@TempDir Path directory) throws Exception {
    api = new ApiFixture(directory, Mode.INSECURE, HttpLimits.DEFAULT);
    api.cluster.effects = Samples.createEffects("trip", 150);
  }

  @ParameterizedTest
  @CsvSource({"1, 150", "7, 22", "100, 2", "5000, 1"})
  void listsEveryEffectOnceInFullPages(int pageSize, int expectedPageCount) throws Exception {
    List<String> keys = new ArrayList<>();
    int pageCount = 0;
    for (String token = ""; token != null; pageCount++) {
      JsonNode page =
          api.getJson("/v1/effects?provider=&page_size=" + pageSize + "&page_token=" + token);
      keys.addAll(page.findValuesAsText("effect_key"));
      token = page.path("next_page_token").textValue();
    }

    assertThat(keys)
        .containsExactlyInAnyOrderElementsOf(
            api.cluster.effects.stream().map(EffectSummary::getEffectKey).toList());
    assertThat(pageCount).isEqualTo(expectedPageCount);
  }

  @ParameterizedTest
  @CsvSource({"RESULT_CODE_OK, 70", "RESULT_CODE_DUPLICATE, 0"})
  void decidesLossThatTheSummaryDoesNotShowYet(ResultCode code, int expectedShardCount)
      throws Exception {

    api.cluster.commandCode = code;

    var response = api.sendRequest("POST", "/v1/cluster/confirm-disks", "{\"reason\":\"test\"}");

    assertThat(parseJson(response.body()).path("shards")).hasSize(expectedShardCount);
    assertThat(api.cluster.commands).hasSize(FakeCluster.SHARD_COUNT);
  }

  @Test
  void reportsAcceptanceAsIncompleteUntilEachLostShardAnswers() throws Exception {
    String path = "/v1/cluster/accept-data-loss";
    api.cluster.commandCode = ResultCode.RESULT_CODE_DUPLICATE;
    api.cluster.lostShards = List.of(3, 20);
    api.cluster.unreachableShards = Set.of(20);

    assertThat(parseJson(api.sendRequest("POST", path, "{\"reason\":\"test\"}").body()))
        .hasToString("{\"shards\":[3,20],\"incomplete\":true,\"unreachable_shards\":[20]}");

    api.cluster.lostShards = List.of(20);
    api.cluster.unreachableShards = Set.of();

    assertThat(parseJson(api.sendRequest("POST", path, "{\"reason\":\"test\"}").body()))
        .hasToString("{\"shards\":[20],\"incomplete\":false,\"unreachable_shards\":[]}");
  }

  @Test
  void countsShardsWithUnconfirmedDisks() throws Exception {
    api.cluster.summaryFields = ShardSummary.newBuilder().setDataLossSuspected(true).build();

    assertThat(api.getJson("/v1/providers").path("unconfirmed_shard_count").asInt())
        .isEqualTo(FakeCluster.SHARD_COUNT);
  }

  @Test
  void reportsShardsThatDidNotAnswer() throws Exception {
    api.cluster.unreachableShards = Set.of(20, 69);
    JsonNode page = api.getJson("/v1/effects");
    assertThat(page.path("effects")).hasSize(146);
    assertThat(page.path("incomplete").asBoolean()).isTrue();
    assertThat(page.path("unreachable_shards")).hasToString("[20,69]");

    api.cluster.unreachableShards = Set.of(64, 65, 66, 67, 68, 69);
    assertThat(api.getJson("/v1/effects").path("effects")).hasSize(138);

    api.cluster.unreachableShards =
        Set.copyOf(IntStream.range(0, FakeCluster.SHARD_COUNT).boxed().toList());
    assertProblem(api.sendRequest("GET", "/v1/effects", ""), 503, "NO_QUORUM", "");
  }

  @Test
  void refusesAPageTokenOfAnotherListing() throws Exception {
    String token = api.getJson("/v1/effects?page_size=3").path("next_page_token").asText();

    for (String path :
        List.of(
            "/v1/tasks?page_token=",
            "/v1/effects?provider=hotel&page_token=",
            "/v1/effects?page_token=x")) {
      assertProblem(api.sendRequest("GET", path + token, ""), 400, "INVALID_REQUEST", "page_token");
    }
  }

  @Test
  void passesTaskFiltersToTheShardsAndRefusesUnknownOnes() throws Exception {
    api.getJson("/v1/tasks?state=compensation_failed&type=plan&label=a=b=c;d&label=e:f");

    TaskFilter filter = api.cluster.queries.getLast().getListTasks().getFilter();
    assertThat(filter.getState()).isEqualTo(TaskState.TASK_STATE_COMPENSATION_FAILED);
    assertThat(filter.getType()).isEqualTo("plan");
    assertThat(filter.getLabelsMap()).isEqualTo(Map.of("a", "b=c;d", "e", "f"));
    assertProblem(
        api.sendRequest("GET", "/v1/tasks?status=failed", ""), 400, "INVALID_REQUEST", "'status'");
    assertProblem(
        api.sendRequest("GET", "/v1/tasks?state=done", ""), 400, "INVALID_REQUEST", "state=done");
  }

  @Test
  void reportsEachResultOfABulkResolution() throws Exception {
    String body =
        "{\"effect_keys\":[\"%s\",\"typo\",\"%s\"],\"outcome\":\"declined\",\"body\":[1.50],\"reason\":\"report\"}"
            .formatted(Samples.CAPTURE_KEY, FakeCluster.UNKNOWN_EFFECT_KEY);

    var response = api.sendRequest("POST", "/v1/effects/outcomes", body);

    assertThat(parseJson(response.body()).findValuesAsText("saved"))
        .containsExactly("true", "false", "false");
    assertThat(api.cluster.commands).hasSize(1);
    ResolveEffect resolution = api.cluster.commands.getLast().getResolveEffect();
    assertThat(resolution.getResult().getOutcome()).isEqualTo(Outcome.OUTCOME_DECLINED);
    assertThat(resolution.getResult().getResponse().getBody().toStringUtf8()).isEqualTo("[1.50]");
  }

  @Test
  void refusesABulkResolutionWithoutAQuorumSoThatTheClientTriesAnotherServer() throws Exception {
    api.cluster.commandCode = ResultCode.RESULT_CODE_NO_QUORUM;
    String body =
        "{\"effect_keys\":[\"%s\"],\"outcome\":\"declined\",\"reason\":\"report\"}"
            .formatted(Samples.CAPTURE_KEY);

    assertProblem(api.sendRequest("POST", "/v1/effects/outcomes", body), 503, "NO_QUORUM", "");
  }

  @Test
  void reportsAPartialPauseAsPossiblySaved() throws Exception {
    api.cluster.unreachableShards = Set.of(3);

    var response = api.sendRequest("POST", "/v1/providers/card/pause", "{\"reason\":\"outage\"}");

    assertProblem(response, 503, "COMMIT_UNKNOWN", "69 of 70");
  }
}
