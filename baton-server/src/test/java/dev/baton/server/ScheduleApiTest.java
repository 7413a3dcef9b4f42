package dev.baton.server;

import static dev.baton.server.InProcessCluster.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import dev.baton.sdk.BatonClient;
import dev.baton.sdk.BatonException;
import dev.baton.sdk.FailoverHttpClient;
import dev.baton.sdk.Schedule;
import dev.baton.sdk.ScheduleStatus;
import java.time.Duration;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Tests {@code /v1/schedules} on a cluster. */
@Timeout(180)
class ScheduleApiTest extends ServerTestBase {
  private static final DateTimeFormatter ID_TIME_FORMAT =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmssX");

  @Test
  void startsOneTaskForEachDueTimeAcrossTheLossOfAServer() throws Exception {
    InProcessCluster cluster = startCluster("a1", "b1", "c1");
    BatonClient client = createClient(cluster, "a1", TIMEOUT);
    List<String> scheduleIds = IntStream.range(0, 9).mapToObj(index -> "tick" + index).toList();
    for (String scheduleId : scheduleIds) {
      client.putSchedule(
          scheduleId,
          Schedule.ofInterval(Duration.ofSeconds(1)).withOverlapAllowed(),
          "without-worker",
          1);
    }
    waitForStarts(client, 2);

    cluster.stopServer("c1");
    waitForStarts(client, 6);

    assertThat(client.listSchedules()).map(ScheduleStatus::id).isEqualTo(scheduleIds);
    for (String scheduleId : scheduleIds) {
      assertThat(client.getStatus(client.getSchedule(scheduleId).lastTaskId()).labels())
          .containsEntry("schedule", scheduleId);
      client.deleteSchedule(scheduleId);
      List<Long> dueSeconds =
          new ObjectMapper()
              .readTree(cluster.fetchPath("b1", "/v1/tasks?label=schedule%3D" + scheduleId).body())
              .path("tasks")
              .valueStream()
              .map(task -> Splitter.on('-').splitToList(task.path("id").asText()).get(1))
              .map(time -> ZonedDateTime.parse(time, ID_TIME_FORMAT).toEpochSecond())
              .sorted()
              .toList();
      assertThat(dueSeconds).hasSizeGreaterThanOrEqualTo(6).doesNotHaveDuplicates();
      assertThat(dueSeconds.getLast() - dueSeconds.getFirst()).isEqualTo(dueSeconds.size() - 1);
    }
    assertThat(client.listSchedules()).isEmpty();
  }

  private static void waitForStarts(BatonClient client, int count) {
    await()
        .atMost(TIMEOUT)
        .ignoreExceptionsInstanceOf(BatonException.class)
        .until(
            () ->
                client.listSchedules().stream()
                    .allMatch(schedule -> schedule.startedCount() >= count));
  }

  @Test
  void savesReadsAndRefusesDefinitions() throws Exception {
    InProcessCluster cluster = startCluster("a1", "b1", "c1");
    String path = "/v1/schedules/nightly";
    String definition =
        "{\"type\":\"report\",\"input\":{\"fee\": 19.90},\"cron\":\"0 3 29 2 *\",\"time_zone\":\"Asia/Tokyo\"}";
    BatonClient client = createClient(cluster, "a1", TIMEOUT);
    await().atMost(TIMEOUT).ignoreExceptions().until(() -> client.listSchedules().isEmpty());

    assertThat(cluster.sendRequest("a1", "PUT", path, definition).statusCode()).isEqualTo(201);
    assertThat(cluster.sendRequest("b1", "PUT", path, definition).statusCode()).isEqualTo(200);

    assertThat(cluster.fetchPath("c1", path).body())
        .contains("\"input\":{\"fee\": 19.90}", "\"overlap\":\"skip\"", "-02-28T18:00:00");
    try (var observer = new FailoverHttpClient(cluster.createEndpoint("a1", "observer"), TIMEOUT)) {
      assertThat(new String(observer.sendRequest("GET", path, ByteString.EMPTY).body(), UTF_8))
          .contains("nightly", "Asia/Tokyo")
          .doesNotContain("19.90");
    }
    Map<String, String> messagesByFields =
        Map.of(
            "\"cron\":\"0 3 * *\"", "is invalid",
            "\"interval\":\"5m\",\"overlap\":\"queue\"", "must be one of [skip, allow]",
            "\"interval\":\"5m\",\"labels\":{\"schedule\":\"x\"}", "which Baton sets",
            "\"input\":1", "Exactly one of cron and interval");
    for (var refusal : messagesByFields.entrySet()) {
      assertThat(
              cluster
                  .sendRequest("a1", "PUT", path, "{\"type\":\"report\"," + refusal.getKey() + "}")
                  .body())
          .contains("INVALID_REQUEST", refusal.getValue());
    }
    assertThat(
            cluster
                .sendRequest("a1", "PUT", path, "{\"type\":\"plan\",\"interval\":\"5m\"}")
                .body())
        .contains("INVALID_PLAN");
    assertThat(cluster.sendRequest("a1", "DELETE", path, "").statusCode()).isEqualTo(200);
    assertThat(cluster.fetchPath("b1", path).body()).contains("SCHEDULE_NOT_FOUND");
  }
}
