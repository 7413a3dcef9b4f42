package dev.baton.server.http;

import static dev.baton.server.http.ApiFixture.assertProblem;
import static dev.baton.server.http.ApiFixture.parseJson;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import dev.baton.protocol.Limits;
import dev.baton.protocol.ResultCode;
import dev.baton.protocol.TaskHash;
import dev.baton.protocol.TaskSnapshot;
import dev.baton.protocol.TaskState;
import dev.baton.server.config.SecurityConfig.Mode;
import dev.baton.server.http.exchange.HttpLimits;
import java.lang.ref.WeakReference;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class TaskApiTest {
  private static final String START = "{\"type\":\"book\",\"input\":%s}";

  @AutoClose private ApiFixture api;

  @BeforeEach
  void startApi(@TempDir Path directory) throws Exception {
    api = new ApiFixture(directory, Mode.INSECURE, HttpLimits.DEFAULT);
  }

  @Test
  void savesTheInputAsWrittenWhateverTheContentType() throws Exception {
    String input = "{\"price\": 19.90, \"id\": 9007199254740993, \"note\": \"100% a&b=ü\"}";
    String traceParent = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01";
    String body = START.formatted(input + ",\"labels\":{\"a\":\"b\"},\"timeout\":\"40m\"");

    var response =
        api.sendRequest(
            "PUT",
            "/v1/tasks/trip",
            body,
            "Content-Type",
            "application/x-www-form-urlencoded",
            "traceparent",
            traceParent);

    assertThat(response.statusCode()).isEqualTo(201);
    var task = api.cluster.commands.getLast().getStartTask().getSpecification();
    assertThat(task.getInput().toStringUtf8()).isEqualTo(input);
    assertThat(task.getLabelsMap()).isEqualTo(Map.of("a", "b"));
    assertThat(task.getTimeoutMillis()).isEqualTo(2_400_000);
    assertThat(task.getTraceParent()).isEqualTo(traceParent);
  }

  @ParameterizedTest
  @CsvSource({"/, body, true", "/{id}, path_values, false"})
  void recordsWhetherAPlanIgnoresReplies(String path, String fieldName, boolean expected)
      throws Exception {
    String body =
        """
        {"type":"plan","input":{"steps":[
          {"name":"a","signal":"a"},
          {"name":"body_values","effect":{"provider":"card","path":"%s","%s":{"id":{"step":"a"}}}}]}}
        """
            .formatted(path, fieldName);

    assertThat(api.sendRequest("PUT", "/v1/tasks/trip", body).statusCode()).isEqualTo(201);

    var specification = api.cluster.commands.getLast().getStartTask().getSpecification();
    assertThat(specification.getIgnoresReplies()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "a%2Fb%3F, a/b?",
    "%2E%2E, ..",
    "a+b%20c;d, a+b c;d",
    "%2541, %41",
    "%F0%9F%9B%AB, 🛫"
  })
  void decodesIdsExactlyOnce(String encodedId, String expectedId) throws Exception {
    api.sendRequest("PUT", "/v1/tasks/%s/signals/%1$s/%1$s".formatted(encodedId), "1");

    var signal = api.cluster.commands.getLast().getSignalTask();
    assertThat(List.of(signal.getTaskId(), signal.getName(), signal.getSignalId()))
        .containsOnly(expectedId);
    assertThat(api.cluster.lastCommandShard)
        .isEqualTo(TaskHash.getShard(TaskHash.computeSlot(expectedId), FakeCluster.SHARD_COUNT));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      '' | INVALID_REQUEST | type is required
      [] | INVALID_REQUEST | must be a JSON object
      {"type": | INVALID_REQUEST | not valid JSON
      {"type":"a"} {} | INVALID_REQUEST | content after
      {"type":1} | INVALID_REQUEST | type must be a string
      {"type":"\\ud800"} | INVALID_REQUEST | not valid
      {"type":"a","type":"b"} | INVALID_REQUEST | is repeated
      {"type":"a","inputs":1} | INVALID_REQUEST | Unknown field 'inputs'
      {"type":"a","timeout":"soon"} | INVALID_REQUEST | not a duration
      {"type":"a","timeout":"0s"} | INVALID_REQUEST | timeout=0s
      {"type":"a","labels":{"a":1}} | INVALID_REQUEST | labels.a must be a string
      {"type":"plan","input":{}} | INVALID_PLAN | steps
      {"type":"plan","input":{"steps":[{"name":"a","effect":{"provider":"x","path":"/"}}]}} | INVALID_PLAN | unknown provider
      """)
  void refusesAnInvalidStartAndSavesNothing(String body, String code, String detail)
      throws Exception {
    assertProblem(api.sendRequest("PUT", "/v1/tasks/trip", body), 400, code, detail);
    assertThat(api.cluster.commands).isEmpty();
  }

  @Test
  void acceptsValuesAtEachLimitAndRefusesLargerOnes() throws Exception {
    String deepInput = "[".repeat(128) + "]".repeat(128);
    String largeInput = '"' + "x".repeat(Limits.MAX_PAYLOAD_BYTES - 2) + '"';

    assertProblem(startTask("%C3%BC".repeat(128), "1"), 400, "LIMIT_EXCEEDED", "255");
    assertProblem(startTask("trip", "[" + deepInput + "]"), 400, "LIMIT_EXCEEDED", "128");
    assertProblem(startTask("trip", "[" + largeInput + "]"), 413, "PAYLOAD_TOO_LARGE", "2097152");
    assertProblem(startTask("trip", largeInput.repeat(3)), 413, "PAYLOAD_TOO_LARGE", "2097152");
    assertThat(api.cluster.commands).isEmpty();

    assertThat(startTask("x".repeat(255), deepInput).statusCode()).isEqualTo(201);
    assertThat(startTask("trip", largeInput).statusCode()).isEqualTo(201);
  }

  @Test
  void translatesTheResultOfACommand() throws Exception {
    api.cluster.commandCode = ResultCode.RESULT_CODE_DUPLICATE;
    assertThat(startTask("trip", "1").statusCode()).isEqualTo(200);
    api.cluster.commandCode = ResultCode.RESULT_CODE_TASK_ID_CONFLICT;
    assertProblem(startTask("trip", "1"), 409, "TASK_ID_CONFLICT", "");
    api.cluster.commandCode = ResultCode.RESULT_CODE_NO_QUORUM;
    assertProblem(startTask("trip", "1"), 503, "NO_QUORUM", "");
    api.cluster.commandCode = ResultCode.RESULT_CODE_COMMIT_UNKNOWN;
    assertProblem(startTask("trip", "1"), 503, "COMMIT_UNKNOWN", "");
    api.cluster.commandCode = ResultCode.RESULT_CODE_OVERLOADED;
    assertProblem(startTask("trip", "1"), 429, "OVERLOADED", "");
    assertThat(startTask("trip", "1").headers().firstValue("Retry-After")).hasValue("1");
  }

  @Test
  void refusesStartsAndReadsButNotOperatorsWhileCatchUpSaturatesCpu() throws Exception {
    api.cluster.isSaturatedByCatchUp = true;

    assertProblem(startTask("trip", "1"), 503, "NO_QUORUM", "catch up");
    assertProblem(api.sendRequest("GET", "/v1/tasks/trip", ""), 503, "NO_QUORUM", "catch up");
    assertThat(api.sendRequest("GET", "/v1/cluster", "").statusCode()).isEqualTo(200);
  }

  @Test
  void answersEveryErrorWithAProblemDocument() throws Exception {
    api.cluster.notReadyReason = "no majority";

    assertProblem(api.sendRequest("GET", "/readyz", ""), 503, "NOT_READY", "no majority");
    assertProblem(api.sendRequest("GET", "/v2/tasks", ""), 404, "NOT_FOUND", "/v2/tasks");
    assertProblem(api.sendRequest("GET", "/v1/tasks/other", ""), 404, "TASK_NOT_FOUND", "");
    assertProblem(api.sendRequest("GET", "/v1/tasks/other/events", ""), 404, "TASK_NOT_FOUND", "");
    assertProblem(api.sendRequest("GET", "/v1/tasks/%FF", ""), 400, "INVALID_REQUEST", "UTF-8");
    assertProblem(
        api.sendRequest("POST", "/v1/tasks/trip", "{}"), 405, "METHOD_NOT_ALLOWED", "PUT, GET");
  }

  @Test
  void endsTheEventStreamAtItsLimit() throws Exception {
    String stream =
        api.sendRequest("GET", "/v1/tasks/trip/events?after_sequence=0&limit=2", "").body();

    assertThat(stream.lines().filter(line -> line.startsWith("id:")))
        .containsExactly("id: 1", "id: 2");
  }

  @Test
  void distinguishesATimeoutFromACancellation() throws Exception {
    TaskSnapshot.Builder task = api.cluster.task.toBuilder();
    task.addEventsBuilder().setSequence(5).getCancelRequestedBuilder().setTimedOut(true);
    api.cluster.task = task.build();

    assertThat(api.getJson("/v1/tasks/trip").path("timed_out").asBoolean()).isTrue();
  }

  @Test
  void foldsTheHistoryIntoTheStatus() throws Exception {
    api.cluster.task = Samples.createTask("trip", ByteString.copyFromUtf8("{\"total\": 1e3}"));

    JsonNode status = api.getJson("/v1/tasks/trip");

    assertThat(status.path("owner_epoch").asInt()).isEqualTo(7);
    assertThat(status.findValuesAsText("state"))
        .containsExactly("running", "completed", "unresolved");
    assertThat(status.path("input")).hasToString("{\"price\":19.90}");
    assertThat(status.at("/steps/0/result"))
        .hasToString("{\"outcome\":\"succeeded\",\"status_code\":200,\"body\":{\"total\":1e3}}");
    assertThat(status.at("/unresolved_effects/0/unresolved_at").asText())
        .isEqualTo("1970-01-01T00:00:03Z");
    assertThat(api.getJson("/v1/tasks/trip?include_payloads=false").toString())
        .doesNotContain("price", "total");
  }

  @ParameterizedTest
  @CsvSource({
    "3c6f6b2f3e, text",
    "7b7d2c31, text",
    "7b, text",
    "20, text",
    "7b007d00, text",
    "efbbbf7b7d, text",
    "22ff22, base64"
  })
  void embedsAProviderBodyThatIsNotJsonAsAString(String hexBody, String encoding) throws Exception {
    byte[] body = HexFormat.of().parseHex(hexBody);
    api.cluster.task = Samples.createTask("trip", ByteString.copyFrom(body));

    JsonNode result = api.getJson("/v1/tasks/trip").at("/steps/0/result");

    assertThat(result.path("body_encoding").asText()).isEqualTo(encoding);
    JsonNode text = result.path("body");
    assertThat(encoding.equals("text") ? text.asText().getBytes(UTF_8) : text.binaryValue())
        .isEqualTo(body);
  }

  @Test
  void streamsEventsAfterTheLastEventIdUntilTheTaskFinishes() throws Exception {
    var request =
        HttpRequest.newBuilder(api.resolvePath("/v1/tasks/trip/events"))
            .header("Last-Event-ID", "2");
    Stream<String> lines =
        api.client.send(request.build(), HttpResponse.BodyHandlers.ofLines()).body();

    TaskSnapshot.Builder finished = api.cluster.task.toBuilder();
    finished.getSummaryBuilder().setFinishedAtMillis(4000);
    finished
        .addEventsBuilder()
        .setSequence(5)
        .getStateChangedBuilder()
        .setState(TaskState.TASK_STATE_FAILED);
    api.cluster.task = finished.build();

    assertThat(lines.filter(line -> line.startsWith("id")))
        .containsExactly("id: 3", "id: 4", "id: 5");
    assertThat(api.sendRequest("GET", "/v1/tasks/trip/events?after_sequence=5", "").statusCode())
        .isEqualTo(204);
  }

  @Test
  void retainsNoEventThatAnOpenStreamHasWritten() throws Exception {
    var event = new WeakReference<>(api.cluster.task.getEvents(2));
    var request = HttpRequest.newBuilder(api.resolvePath("/v1/tasks/trip/events")).build();

    try (Stream<String> lines =
        api.client.send(request, HttpResponse.BodyHandlers.ofLines()).body()) {
      assertThat(lines.iterator().next()).isEqualTo("id: 0");
      api.cluster.task = TaskSnapshot.parseFrom(api.cluster.task.toByteString());

      await()
          .atMost(Duration.ofSeconds(30))
          .until(
              () -> {
                System.gc();
                return event.refersTo(null);
              });
    }
  }

  @Test
  void keepsAnEventOnOneLine() throws Exception {
    String stream = api.sendRequest("GET", "/v1/tasks/trip/events?follow=false", "").body();

    JsonNode event = parseJson(stream.lines().toList().get(1).substring("data: ".length()));
    assertThat(event.path("input")).hasToString("{\"price\":19.90}");
  }

  private HttpResponse<String> startTask(String encodedId, String input) throws Exception {
    return api.sendRequest("PUT", "/v1/tasks/" + encodedId, START.formatted(input));
  }
}
