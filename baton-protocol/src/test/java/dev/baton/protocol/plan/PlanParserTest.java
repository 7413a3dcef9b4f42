package dev.baton.protocol.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.baton.protocol.InputBodies;
import dev.baton.protocol.PlanStage;
import dev.baton.protocol.ProviderRequest;
import dev.baton.protocol.StepDefinition;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PlanParserTest {
  private static Plan parsePlan(String json) {
    return PlanParser.parsePlan(ByteString.copyFromUtf8(json));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"{\"a\": 19.90, \"b\":[1e3]}", "[]", "19.90", "7", "true", "null", "\"é\\n${x}\""})
  void preservesBodyBytes(String body) {
    for (String suffix : List.of("", " ", ",\"method\":\"PUT\"")) {
      String input =
          """
          {"steps":[{"name":"é","effect":{"provider":"card","path":"/c","body": %s%s}}]}
          """
              .formatted(body, suffix);

      ProviderRequest request = parsePlan(input).listRequests().getFirst().request();

      assertThat(request.getBody().toStringUtf8()).isEqualTo(body);
      StepDefinition journaled =
          StepDefinition.newBuilder().setRequest(request.toBuilder().clearBody()).build();
      StepDefinition restored =
          InputBodies.restoreBody(journaled, () -> ByteString.copyFromUtf8(input));
      assertThat(restored.getRequest().getBody().toStringUtf8()).isEqualTo(body);
    }
  }

  @Test
  void listsRequestsOfParallelStepsAndCompensations() {
    Plan plan =
        parsePlan(
            """
        {"on_decline": "continue", "steps": [
          {"parallel": [
            {"name": "hold", "effect": {"provider": "airline", "path": "/holds"},
             "compensation": {"provider": "airline", "method": "DELETE", "path": "/holds/{id}",
                              "path_values": {"id": {"step": "hold", "pointer": "/id"}}}},
            {"name": "rate", "query": {"provider": "hotel", "path": "/rates"}}]},
          {"name": "delay", "sleep_ms": 5000},
          {"name": "confirmation", "signal": "confirmed"}]}
        """);

    assertThat(plan.continueOnDecline()).isTrue();
    assertThat(plan.stages()).extracting(PlanStage::getStepsCount).containsExactly(2, 1, 1);
    assertThat(plan.listRequests())
        .extracting(
            planned ->
                "%s %s %s %s"
                    .formatted(
                        planned.stepName(),
                        planned.request().getMethod(),
                        planned.request().getPath(),
                        planned.isEffect()))
        .containsExactly(
            "hold POST /holds true",
            "compensate:hold DELETE /holds/value true",
            "rate GET /rates false");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      []                                                  | expected an object
      {}                                                  | "steps" is required
      {"steps":[                                          | Unexpected end-of-input
      {"steps":{}}                                        | at /steps: expected an array
      {"steps":[],"on_decline":"skip"}                    | at /on_decline: expected "fail"
      {"steps":[],"steps":[]}                             | duplicate field "steps"
      {"steps":[{"name":"a"}]}                            | at /steps/0: a step requires one of
      {"steps":[{"sleep_ms":1}]}                          | "name" is required
      {"steps":[{"name":"","sleep_ms":1}]}                | 1 to 255 bytes
      {"steps":[{"name":"a","sleep":1}]}                  | unknown field "sleep"
      {"steps":[{"name":"a","sleep_ms":-1}]}              | at /steps/0/sleep_ms: expected an integer
      {"steps":[{"name":"a","sleep_ms":1,"signal":"s"}]}  | cannot have both
      {"steps":[{"name":"a","effect":{"path":"/"}}]}      | "provider" is required
      {"steps":[{"parallel":[]}]}                         | at least one step
      {"steps":[{"name":"a","signal":"s"},{"parallel":[{"name":"a","sleep_ms":1}]}]} | duplicate step name "a"
      {"steps":[{"name":"a","query":{"provider":"p","path":"/{x}","path_values":{"x":{"step":"a"}}}}]} | not an earlier
      {"steps":[{"name":"a","effect":{"provider":"p","path":"/","body":{},"body_values":{"/x/y":{"step":"a"}}}}]} | "/x/y"
      """)
  void namesTheCauseOfARefusal(String json, String expectedMessage) {
    assertThatThrownBy(() -> parsePlan(json))
        .isInstanceOf(InvalidPlanException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void enforcesTheStepLimit() {
    assertThat(parsePlan(createSleepPlan(10_000)).stages()).hasSize(10_000);
    assertThatThrownBy(() -> parsePlan(createSleepPlan(10_001)))
        .hasMessageContaining("10000 steps");
  }

  private static String createSleepPlan(int stepCount) {
    return IntStream.range(0, stepCount)
        .mapToObj(index -> "{\"name\":\"s" + index + "\",\"sleep_ms\":0}")
        .collect(Collectors.joining(",", "{\"steps\":[", "]}"));
  }
}
