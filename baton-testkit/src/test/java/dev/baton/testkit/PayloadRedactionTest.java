package dev.baton.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.baton.sdk.EffectRequest;
import dev.baton.sdk.TaskDefinition;
import dev.baton.sdk.TaskFailedException;
import java.time.LocalDate;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A task's reason is shown to users who may not read payloads. */
class PayloadRedactionTest extends EnvironmentFixture {
  private static final String CARD_NUMBER = "4111111111111111";

  record Card(Integer number) {}

  record Failure(String expectedReason, TaskDefinition<String, ?> code) {}

  static Stream<Failure> listFailures() {
    return Stream.of(
        new Failure("/number", (context, input) -> context.awaitSignal("card", Card.class)),
        new Failure(
            "/number",
            (context, input) ->
                context.runQuery("card", EffectRequest.get("shop", "/card", Card.class))),
        new Failure("NumberFormatException", (context, input) -> Integer.parseInt(input)),
        new Failure(
            "DateTimeParseException",
            (context, input) ->
                context.runLocalStep("parse", LocalDate.class, () -> LocalDate.parse(input))),
        new Failure(
            "InputCoercionException",
            (context, input) ->
                context.runLocalStep(
                    "parse",
                    Integer.class,
                    () -> new ObjectMapper().readValue(input, Integer.class))),
        new Failure(
            "Invalid card",
            (context, input) -> {
              try {
                return Integer.parseInt(input);
              } catch (NumberFormatException e) {
                throw new TaskFailedException("Invalid card: " + e.getMessage(), e);
              }
            }),
        new Failure(
            "{id}",
            (context, input) ->
                context.runEffect("x", EffectRequest.delete("shop", "/" + input + "/{id}", ""))));
  }

  @ParameterizedTest
  @MethodSource("listFailures")
  void reasonNamesTheCauseWithoutTheValue(Failure failure) {
    var card = Map.of("number", Long.parseLong(CARD_NUMBER));
    provider.stubReply("GET /card", StubReply.succeedWith(card));
    deployCode(
        (context, input) -> {
          context.awaitSignal("start", Boolean.class);
          return failure.code().run(context, input);
        });
    TestTask task = environment.startTask("task-1", "test", CARD_NUMBER);
    task.sendSignal("card", card);
    task.sendSignal("start", true);

    task.awaitStop();

    assertThat(task.getReason()).contains(failure.expectedReason()).doesNotContain(CARD_NUMBER);
  }
}
