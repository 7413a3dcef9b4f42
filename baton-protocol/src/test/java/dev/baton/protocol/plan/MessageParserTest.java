package dev.baton.protocol.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.baton.protocol.Limits;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MessageParserTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      "child": {"input": 1}                                            | "type" is required
      "child": {"type": "leg", "id": "x"}                              | unknown field "id"
      "child": {"type": "leg", "timeout_ms": 0}                        | at least 1
      "child": {"type": "leg", "type_version": 0}                      | positive integer
      "child": {"type": "leg", "labels": {"a=b": "c"}}                 | Label key
      "child": {"type": "leg"}, "timeout_ms": 5                        | cannot have both
      "child": {"type": "leg", "input_values": {"/a": {"step": "x"}}}  | neither in an object
      "child": {"type": "plan", "input": {"steps": [{"name": "x"}]}}   | a step requires one of
      "send_signal": {"name": "go"}                                    | exactly one of
      "send_signal": {"name": "go", "task_id": "a", "parent": true}    | exactly one of
      "send_signal": {"task_id": "a"}                                  | "name" is required
      "send_signal": {"name": "go", "child": "leg"}                    | not an earlier child step
      """)
  void refusesAnInvalidStep(String fields, String expectedMessage) {
    assertThatThrownBy(() -> parsePlan("{\"steps\": [{\"name\": \"step\", " + fields + "}]}"))
        .isInstanceOf(InvalidPlanException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void listsTheRequestsOfChildrenUpToTheDepthLimit() {
    String plan =
        "{\"steps\": [{\"name\": \"hold\", \"effect\": {\"provider\": \"a\", \"path\": \"/\"}}]}";
    for (int depth = 0; depth < Limits.MAX_CHILD_DEPTH; depth++) {
      plan = nestPlan(plan);
    }
    String deeperPlan = nestPlan(plan);

    assertThat(parsePlan(plan).listRequests()).hasSize(1);
    assertThatThrownBy(() -> parsePlan(deeperPlan)).hasMessageContaining("limit of 8 levels");
  }

  private static String nestPlan(String plan) {
    return "{\"steps\": [{\"name\": \"leg\", \"child\": {\"type\": \"plan\", \"input\": "
        + plan
        + "}}]}";
  }

  @CanIgnoreReturnValue
  private static Plan parsePlan(String json) {
    return PlanParser.parsePlan(ByteString.copyFromUtf8(json));
  }
}
