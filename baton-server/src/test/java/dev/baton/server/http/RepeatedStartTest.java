package dev.baton.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.ResultCode;
import dev.baton.protocol.TaskSnapshot;
import dev.baton.server.config.SecurityConfig.Mode;
import dev.baton.server.http.exchange.HttpLimits;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class RepeatedStartTest {
  @AutoClose private ApiFixture api;

  @BeforeEach
  void startApi(@TempDir Path directory) throws Exception {
    api = new ApiFixture(directory, Mode.INSECURE, HttpLimits.DEFAULT);
  }

  @ParameterizedTest
  @CsvSource({
    "trip, customer, c1, true",
    "trip, customer, c2, false",
    "trip, channel, c1, false",
    "expired-trip, customer, c1, null"
  })
  void reportsWhetherTheTaskHasTheLabelsOfARepeatedStart(
      String taskId, String key, String value, String expected) throws Exception {
    TaskSnapshot.Builder task = api.cluster.task.toBuilder();
    task.getSummaryBuilder().putLabels("customer", "c1").putLabels("region", "eu");
    api.cluster.task = task.build();
    api.cluster.commandCode = ResultCode.RESULT_CODE_DUPLICATE;

    var response =
        api.sendRequest(
            "PUT",
            "/v1/tasks/" + taskId,
            "{\"type\":\"book\",\"labels\":{\"%s\":\"%s\"}}".formatted(key, value));

    assertThat(response.statusCode()).isEqualTo(200);
    assertThat(response.body()).contains("\"labels_saved\":" + expected);
  }
}
