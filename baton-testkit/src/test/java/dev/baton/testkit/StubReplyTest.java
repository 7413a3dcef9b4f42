package dev.baton.testkit;

import static dev.baton.protocol.TaskState.TASK_STATE_COMPLETED;
import static dev.baton.protocol.TaskState.TASK_STATE_FAILED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.baton.sdk.EffectDeclinedException;
import dev.baton.sdk.EffectRequest;
import dev.baton.sdk.ProviderReply;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class StubReplyTest extends EnvironmentFixture {
  private static final ByteString XML = ByteString.copyFromUtf8("<ticket name=\"Zoë\"/>");
  private static final EffectRequest<ProviderReply> RAW_REQUEST =
      EffectRequest.of("POST", "shop", "/seat", ProviderReply.class);

  private final List<ProviderReply> replies = new CopyOnWriteArrayList<>();

  record Example(StubReply stub, ProviderReply expectedReply) {}

  static Stream<Example> listExamples() {
    var binaryReply = new ProviderReply(200, "application/octet-stream", XML, false);
    var xmlReply = new ProviderReply(201, "text/xml", XML, false);
    return Stream.of(
        new Example(StubReply.succeedWith(XML), binaryReply),
        new Example(StubReply.succeedWith(XML.toByteArray()), binaryReply),
        new Example(
            StubReply.succeedWith("text/xml", XML.toStringUtf8()),
            new ProviderReply(200, "text/xml", XML, false)),
        new Example(
            StubReply.declineWith(500, xmlReply), new ProviderReply(500, "text/xml", XML, false)),
        new Example(
            StubReply.declineWith(500, "text/xml", XML.toStringUtf8()),
            new ProviderReply(500, "text/xml", XML, false)),
        new Example(StubReply.succeedWith(xmlReply), xmlReply));
  }

  @ParameterizedTest
  @MethodSource("listExamples")
  void bodyThatIsNotJsonReachesTheTaskUnchanged(Example example) {
    var reply = new AtomicReference<ProviderReply>();
    provider.stubReply("DELETE /ticket", example.stub());

    startTask(
            (context, input) -> {
              try {
                reply.set(context.runEffect("ticket", EffectRequest.delete("shop", "/ticket")));
              } catch (EffectDeclinedException e) {
                reply.set(e.getReply());
              }
              return input;
            })
        .awaitStop();

    assertThat(reply).hasValue(example.expectedReply());
  }

  @Test
  void replaysOnlyTheHeadersThatTheRequestNames() {
    environment.forceTakeoverAtEveryStep();
    ProviderReply reply =
        receiveReply(
            RAW_REQUEST.withReplyHeader("Location"),
            createReply("seat").withHeader("location", "/seats/1").withHeader("ETag", "1"));

    assertThat(reply.headers()).containsOnlyKeys("location");
    assertThat(reply.getHeader("LOCATION")).hasValue("/seats/1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Set-Cookie",
        "Authorization",
        "WWW-Authenticate",
        "X-Api-Key",
        "X-Session-Id",
        "X-Auth-Token"
      })
  void refusesToJournalACredentialHeader(String name) {
    assertThatThrownBy(() -> RAW_REQUEST.withReplyHeader(name))
        .hasMessageContaining("may hold a credential");
  }

  @Test
  void deploymentMayNameAHeaderOfARecordedRequest() {
    TestTask task = startTask((context, input) -> context.runEffect("seat", createRequest("seat")));

    deployCode(
        (context, input) ->
            context.runEffect("seat", createRequest("seat").withReplyHeader("ETag")));

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_COMPLETED);
  }

  @ParameterizedTest
  @EnumSource
  void webhookCompletesAnAcceptedEffect(Faults faults) {
    injectFaults(faults);
    TestTask task =
        startAcceptedEffect(
            StubReply.acceptWith(Map.of())
                .withWebhook(Duration.ofMinutes(20), createReply("seat")));
    environment.advanceTime(Duration.ofMinutes(19));
    assertThat(task.getUnresolvedStepNames()).containsExactly("seat");
    assertThat(listAppliedEffects()).isEmpty();

    assertThat(task.awaitResult(Resource.class).id()).isEqualTo("seat-1");
    assertThat(listAppliedEffects()).containsExactly("POST /seat");
  }

  @Test
  void webhookMayPrecedeTheAcceptingReply() {
    TestTask task =
        startAcceptedEffect(StubReply.acceptWith(Map.of()).withWebhook(Duration.ZERO, DECLINE));

    assertThat(task.getState()).isEqualTo(TASK_STATE_FAILED);
  }

  @Test
  void resolvesAnAcceptedEffectBeforeItIsListed() {
    TestTask task = startAcceptedEffect(StubReply.acceptWith(Map.of()));
    environment.advanceTime(Duration.ofSeconds(1));

    task.resolveEffect("seat", createReply("other"));

    assertThat(task.awaitResult(Resource.class).id()).isEqualTo("other-1");
  }

  private TestTask startAcceptedEffect(StubReply reply) {
    provider.stubReply("POST /seat", reply);
    return startTask((context, input) -> context.runEffect("seat", createRequest("seat")));
  }

  private ProviderReply receiveReply(EffectRequest<ProviderReply> request, StubReply reply) {
    provider.stubReply("POST /seat", reply);
    startTask(
            (context, input) -> {
              try {
                return replies.add(context.runEffect("seat", request));
              } catch (EffectDeclinedException e) {
                return replies.add(e.getReply());
              }
            })
        .awaitStop();
    return replies.getLast();
  }
}
