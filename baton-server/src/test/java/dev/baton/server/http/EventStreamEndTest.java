package dev.baton.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.baton.protocol.Query;
import dev.baton.protocol.TaskSnapshot;
import dev.baton.server.config.SecurityConfig.Mode;
import dev.baton.server.http.exchange.HttpLimits;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A stream's end, and a 204, mean that no event follows. */
@Timeout(60)
class EventStreamEndTest {
  @AutoClose private ApiFixture api;

  @BeforeEach
  void startApi(@TempDir Path directory) throws Exception {
    api = new ApiFixture(directory, Mode.INSECURE, HttpLimits.DEFAULT);
  }

  @Test
  void continuesWhileAFinishedTaskHasAnOpenEffect() throws Exception {
    TaskSnapshot.Builder task = api.cluster.task.toBuilder().setOpenStepCount(1);
    task.getSummaryBuilder().setFinishedAtMillis(4000);
    api.cluster.task = task.build();

    assertStreamDeliversLastEvent();
  }

  @Test
  void continuesWhileTheLocalReplicaLacksTheTask() throws Exception {
    api.cluster.staleTask = TaskSnapshot.getDefaultInstance();

    assertStreamDeliversLastEvent();
  }

  @Test
  void continuesWhileTheLocalReplicaHasAnEarlierTaskWithTheId() throws Exception {
    TaskSnapshot.Builder earlierTask = api.cluster.task.toBuilder();
    earlierTask.getSummaryBuilder().setInstance(99).setFinishedAtMillis(500);
    api.cluster.staleTask = earlierTask.build();

    assertStreamDeliversLastEvent();
  }

  private void assertStreamDeliversLastEvent() throws Exception {
    var request = HttpRequest.newBuilder(api.resolvePath("/v1/tasks/trip/events?after_sequence=4"));
    HttpResponse<Stream<String>> response =
        api.client.send(request.build(), HttpResponse.BodyHandlers.ofLines());
    assertThat(response.statusCode()).isEqualTo(200);
    await().forever().until(() -> api.cluster.queries.stream().anyMatch(Query::getAllowStale));

    TaskSnapshot.Builder task = api.cluster.task.toBuilder().setOpenStepCount(0);
    task.getSummaryBuilder().setFinishedAtMillis(4000);
    task.addEventsBuilder().setSequence(5).setStepCompleted(task.getEvents(2).getStepCompleted());
    api.cluster.task = task.build();

    assertThat(response.body().filter(line -> line.startsWith("id"))).containsExactly("id: 5");
  }
}
