package dev.baton.server.http;

import static dev.baton.protocol.TaskState.TASK_STATE_RUNNING;
import static dev.baton.protocol.TaskState.TASK_STATE_SUSPENDED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.baton.protocol.Query;
import dev.baton.protocol.StopPage;
import dev.baton.protocol.TaskHash;
import dev.baton.protocol.TaskSnapshot;
import dev.baton.protocol.TaskState;
import dev.baton.server.config.SecurityConfig.Mode;
import dev.baton.server.http.exchange.HttpLimits;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Tests what ends a wait for a task. The tests' timeout precedes that of the wait. */
@Timeout(50)
class WaitApiTest {
  private static final StopPage STOP =
      StopPage.newBuilder().addTaskSlots(TaskHash.computeSlot("trip")).build();

  @AutoClose private ApiFixture api;
  private CompletableFuture<HttpResponse<String>> reply;

  @BeforeEach
  void startWait(@TempDir Path directory) throws Exception {
    api = new ApiFixture(directory, Mode.SECURE, HttpLimits.DEFAULT);
    setState(TASK_STATE_RUNNING);
    reply =
        api.client.sendAsync(
            HttpRequest.newBuilder(api.resolvePath("/v1/tasks/trip?wait=60s"))
                .header("Authorization", "Bearer " + api.readToken("viewer"))
                .build(),
            HttpResponse.BodyHandlers.ofString());
    sendPageAndAwaitRead(StopPage.getDefaultInstance());
  }

  private void setState(TaskState state) {
    TaskSnapshot.Builder task = api.cluster.task.toBuilder();
    task.getSummaryBuilder().setState(state);
    api.cluster.task = task.build();
  }

  /** The read has been answered once a later query follows it. */
  private void sendPageAndAwaitRead(StopPage page) {
    api.cluster.queries.clear();
    api.cluster.stopPages.add(page);
    await()
        .atMost(Duration.ofSeconds(30))
        .until(() -> api.cluster.queries.stream().dropWhile(Query::hasGetStops).count() > 2);
  }

  @Test
  void continuesAfterAStopOfAnotherTaskWithTheSameHash() throws Exception {
    sendPageAndAwaitRead(STOP);
    assertThat(reply).isNotDone();

    setState(TASK_STATE_SUSPENDED);
    api.cluster.stopPages.add(STOP);

    assertThat(reply.get().body()).contains("\"state\":\"suspended\"");
  }

  @Test
  void readsTheTaskAgainAfterAGap() throws Exception {
    setState(TASK_STATE_SUSPENDED);
    api.cluster.stopPages.add(StopPage.newBuilder().setHasGap(true).build());

    assertThat(reply.get().body()).contains("\"state\":\"suspended\"");
  }

  @Test
  void withholdsTheStatusIfTheTokenWasRevokedMeanwhile() throws Exception {
    api.reloadWithoutToken("viewer");
    setState(TASK_STATE_SUSPENDED);
    api.cluster.stopPages.add(STOP);

    ApiFixture.assertProblem(reply.get(), 401, "UNAUTHENTICATED", "revoked");
  }
}
