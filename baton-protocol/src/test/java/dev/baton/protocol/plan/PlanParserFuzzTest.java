package dev.baton.protocol.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import dev.baton.protocol.PlanStep;
import dev.baton.protocol.ProviderRequest;
import dev.baton.protocol.StepKind;
import dev.baton.testsupport.Mutants;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.statistics.Statistics;

class PlanParserFuzzTest {
  private static final String PLAN =
      """
      {"on_decline": "continue", "steps": [
        {"name": "hold", "timeout_ms": 100, "await_outcome": true,
         "effect": {"provider": "air", "path": "/holds", "body": 19.90, "headers": {"a": "b"}},
         "compensation": {"provider": "air", "method": "DELETE", "path": "/holds/{id}",
                          "path_values": {"id": {"step": "hold", "pointer": "/id"}}}},
        {"parallel": [{"name": "delay", "sleep_ms": 5}, {"name": "approval", "signal": "approved"}]},
        {"name": "rate", "query": {"provider": "air", "path": "/", "text_body": "é", "content_type": "a/b"}},
        {"name": "capture", "effect": {"provider": "card", "path": "/", "body": {"ids": [1e3, "\\u00e9"]},
                                       "body_values": {"/ids/0": {"step": "approval"}}}}]}
      """;

  @Provide
  Arbitrary<byte[]> generateMutants() {
    return Mutants.mutateUtf8(
        List.of(PLAN),
        "null",
        "{}",
        "[]",
        "-1",
        "1e9999999999",
        "9".repeat(30),
        "\"\"",
        "\"\\ud800\"",
        "\"/~\"",
        "\"/ids/99999999999\"",
        "\"/{a}{\"",
        "\"parallel\"",
        "[".repeat(200),
        "\uFEFF");
  }

  @Property(seed = "1", tries = 20_000)
  void refusesPlanOrAgreesWithItsJsonTree(@ForAll("generateMutants") byte[] mutant)
      throws IOException {
    Plan plan = parseUnlessRefused(mutant);
    Statistics.collect(plan != null);
    Statistics.coverage(coverage -> coverage.check(true).count(count -> count > 200));
    if (plan == null) {
      return;
    }

    JsonNode stages = new ObjectMapper().readTree(mutant).get("steps");
    List<JsonNode> expectedSteps =
        stages
            .valueStream()
            .flatMap(
                stage ->
                    stage.has("parallel") ? stage.get("parallel").valueStream() : Stream.of(stage))
            .toList();
    assertThat(plan.stages().stream().flatMap(stage -> stage.getStepsList().stream()))
        .zipSatisfy(expectedSteps, PlanParserFuzzTest::assertStepMatches);
    assertThat(plan.listRequests())
        .allSatisfy(planned -> assertThat(planned.request().getProvider()).isNotEmpty());
  }

  private static void assertStepMatches(PlanStep step, JsonNode expected) {
    assertThat(step.getDefinition().getName()).isEqualTo(expected.get("name").textValue());
    if (step.getDefinition().hasRequest()) {
      JsonNode expectedRequest =
          expected.get(
              step.getDefinition().getKind() == StepKind.STEP_KIND_EFFECT ? "effect" : "query");
      ProviderRequest request = step.getDefinition().getRequest();
      // The bytes are what is journaled and sent.
      assertThat(request.getPathBytes().toStringUtf8())
          .isEqualTo(expectedRequest.get("path").textValue());
      if (expectedRequest.has("body")) {
        assertThatCode(
                () ->
                    assertThat(new ObjectMapper().readTree(request.getBody().toByteArray()))
                        .isEqualTo(expectedRequest.get("body")))
            .doesNotThrowAnyException();
      } else {
        assertThat(request.getBody().toStringUtf8())
            .isEqualTo(expectedRequest.path("text_body").asText());
      }
    }
  }

  private static Plan parseUnlessRefused(byte[] input) {
    try {
      return PlanParser.parsePlan(ByteString.copyFrom(input));
    } catch (InvalidPlanException e) {
      assertThat(e.getMessage()).doesNotEndWith(": null");
      return null;
    }
  }
}
