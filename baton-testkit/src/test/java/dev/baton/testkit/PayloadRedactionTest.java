package dev.baton.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.baton.sdk.EffectRequest;
import dev.baton.sdk.TaskDefinition;
import dev.baton.sdk.TaskFailedException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.time.LocalDate;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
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
            "SQLState 23505",
            (context, input) ->
                context.runLocalStep(
                    "insert",
                    Void.class,
                    () -> {
                      throw new SQLException(
                          "Key (number)=(" + input + ") already exists", "23505");
                    })),
        new Failure(
            "PayloadRedactionTest.java",
            (context, input) -> {
              throw new IllegalStateException("No seat for " + input);
            }),
        new Failure(
            "IOException",
            (context, input) -> {
              throw new UncheckedIOException(new IOException("GET /cards/" + input));
            }),
        new Failure(
            "NullPointerException", (context, input) -> Objects.requireNonNull(null, input)),
        new Failure(
            "AssertionError",
            (context, input) -> {
              throw new AssertionError(input);
            }),
        new Failure(
            "Duplicate: [redacted]",
            (context, input) -> {
              var cause = new SQLException(input);
              throw new TaskFailedException("Duplicate: " + cause.getMessage(), cause);
            }),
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

  @Test
  void suspensionSavesTheMessagesAsAPayload() {
    TestTask task =
        startTask(
            (context, input) -> {
              throw new IllegalStateException("No seat", new SQLException(CARD_NUMBER));
            });

    task.awaitStop();

    assertThat(task.getException()).contains("IllegalStateException: No seat", CARD_NUMBER);
  }
}
