package dev.baton.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.sdk.EffectDeclinedException;
import dev.baton.sdk.EffectRequest;
import dev.baton.sdk.ProviderReply;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class StubReplyTest extends EnvironmentFixture {
  private static final ByteString XML = ByteString.copyFromUtf8("<ticket name=\"Zoë\"/>");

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
}
