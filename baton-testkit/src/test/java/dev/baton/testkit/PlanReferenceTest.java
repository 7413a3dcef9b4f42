package dev.baton.testkit;

import static dev.baton.protocol.TaskState.TASK_STATE_FAILED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.sdk.ProviderReply;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** References whose values cannot be read or do not fit in a request. */
class PlanReferenceTest extends EnvironmentFixture {
  private static final int REFERENCE_COUNT = 20;
  private static final StubReply LARGE_REPLY = StubReply.succeedWith("x".repeat(1_000_000));

  private String awaitUploadFailure(StubReply download, String uploadFields) {
    provider.stubReply("GET /file", download);
    TestTask task =
        startPlan(
            """
        {"steps": [
          {"name": "download", "query": {"provider": "shop", "path": "/file"}},
          {"name": "upload", "effect": {"provider": "shop", %s}}]}
        """
                .formatted(uploadFields));
    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_FAILED);
    return task.getReason();
  }

  private static String createBodyReferences(int referenceCount) {
    return IntStream.range(0, referenceCount)
        .mapToObj("\"/a%d\": {\"step\": \"download\"}"::formatted)
        .collect(Collectors.joining(",", "\"path\": \"/\", \"body\": {}, \"body_values\": {", "}"));
  }

  @Test
  void refusesRepeatedBodyValuesBeforeItBuildsTheBody() {
    assertThat(awaitUploadFailure(LARGE_REPLY, createBodyReferences(REFERENCE_COUNT)))
        .contains("\"upload\"", "referenced values exceed");
  }

  @Test
  void refusesARepeatedPlaceholderBeforeItBuildsThePath() {
    String fields =
        "\"path\": \"%s\", \"path_values\": {\"a\": {\"step\": \"download\"}}"
            .formatted("/{a}".repeat(REFERENCE_COUNT));

    assertThat(awaitUploadFailure(LARGE_REPLY, fields))
        .contains("\"upload\"", "referenced values exceed");
  }

  @ParameterizedTest
  @CsvSource({"true, too large", "false, is not JSON"})
  void namesTheStepWhoseReplyCannotBeRead(boolean isOmitted, String expectedCause) {
    var download =
        StubReply.succeedWith(new ProviderReply(200, "text/xml", ByteString.EMPTY, isOmitted));

    assertThat(awaitUploadFailure(download, createBodyReferences(1)))
        .containsSubsequence("\"upload\"", "\"download\"", expectedCause);
  }
}
