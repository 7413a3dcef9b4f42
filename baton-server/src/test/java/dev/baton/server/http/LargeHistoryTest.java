package dev.baton.server.http;

import static dev.baton.protocol.ResultCode.RESULT_CODE_NO_QUORUM;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import dev.baton.core.query.QueryPlanner;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.StepId;
import dev.baton.protocol.StepKind;
import dev.baton.protocol.TaskSnapshot;
import dev.baton.protocol.TaskState;
import dev.baton.server.config.SecurityConfig.Mode;
import dev.baton.server.http.exchange.HttpLimits;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads of a history of 10 MiB, mostly on a server whose clients may hold less than that. */
@Timeout(120)
class LargeHistoryTest {
  private static final String PATH = "/v1/tasks/trip";
  private static final int STEP_COUNT = 20;
  private static final int BODY_BYTES = 512 << 10;
  private static final int MAX_PAGE_BYTES = (1 << 20) + BODY_BYTES;
  private static final int SMALL_BUDGET_BYTES = 6 << 20;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final TaskSnapshot TASK = createTask();

  @TempDir Path directory;
  @AutoClose private ApiFixture api;
  private PagingRouter router;

  @Test
  void concurrentStreamsShareTheBudgetAndDeliverEveryEvent() throws Exception {
    startApi(SMALL_BUDGET_BYTES);

    List<CompletableFuture<List<String>>> streams =
        IntStream.range(0, 8)
            .mapToObj(
                _ ->
                    api.client
                        .sendAsync(buildRequest("/events").build(), BodyHandlers.ofString())
                        .thenApply(
                            reply ->
                                reply
                                    .body()
                                    .lines()
                                    .filter(line -> line.startsWith("id: "))
                                    .toList()))
            .toList();

    List<String> expectedIds =
        TASK.getEventsList().stream().map(event -> "id: " + event.getSequence()).toList();
    assertThat(streams).extracting(CompletableFuture::join).containsOnly(expectedIds);
    assertThat(router.pageSizes).allMatch(size -> size <= MAX_PAGE_BYTES);
  }

  @Test
  void stalledStreamsStopReadingAndLeaveMemoryForSmallRequests() throws Exception {
    startApi(SMALL_BUDGET_BYTES);
    List<Socket> sockets = new ArrayList<>();
    try {
      for (int index = 0; index < 200; index++) {
        sockets.add(openStalledStream());
      }
      await().atMost(TIMEOUT).until(() -> router.pageSizes.size() >= sockets.size());

      String value = '"' + "x".repeat(100_000) + '"';
      assertThat(api.sendRequest("PUT", PATH + "/signals/a", value).statusCode()).isEqualTo(201);
      // One page each, and what the socket buffers of the few admitted streams have taken.
      assertThat(router.pageSizes.stream().mapToLong(size -> size).sum())
          .isLessThan(2L * sockets.size() * MAX_PAGE_BYTES);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void exportsTheWholeHistory() throws Exception {
    startApi(SMALL_BUDGET_BYTES);

    HttpResponse<byte[]> reply =
        api.client.send(buildRequest("/history").build(), BodyHandlers.ofByteArray());

    assertThat(reply.statusCode()).isEqualTo(200);
    assertThat(TaskSnapshot.parseFrom(reply.body()).equals(TASK)).isTrue();
    assertThat(router.pageSizes).allMatch(size -> size <= MAX_PAGE_BYTES);
  }

  @Test
  void refusesAStatusBeforeItHasReadMoreThanTheBudget() throws Exception {
    startApi(SMALL_BUDGET_BYTES);

    ApiFixture.assertProblem(api.sendRequest("GET", PATH, ""), 429, "OVERLOADED", "limit");

    assertThat(router.pageSizes.stream().mapToInt(size -> size).sum())
        .isLessThan(SMALL_BUDGET_BYTES);
    assertThat(api.getJson(PATH + "?include_payloads=false").path("steps")).hasSize(STEP_COUNT);
    api.cluster.foundEffectFields =
        EffectSummary.newBuilder()
            .setStep(StepId.newBuilder().setInstance(TASK.getSummary().getInstance()))
            .build();
    assertThat(api.getJson("/v1/effects/" + Samples.CAPTURE_KEY).path("events")).hasSize(2);
    assertThat(router.pageSizes).allMatch(size -> size <= MAX_PAGE_BYTES);
  }

  @Test
  void assemblesAStatusFromPagesThatALaggingReplicaLacks() throws Exception {
    startApi(32 << 20);
    router.laterPageFilter =
        (query, page) ->
            query.getAllowStale()
                ? page.toBuilder().setTask(page.getTask().toBuilder().clearEvents()).build()
                : page;

    JsonNode steps = api.getJson(PATH).path("steps");

    assertThat(steps)
        .hasSize(STEP_COUNT)
        .allMatch(step -> step.at("/result/body").asText().length() == BODY_BYTES);
    assertThat(steps.at("/0/conflicted").asBoolean()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"/history,HTTP_1_1", "/history,HTTP_2", "/events?follow=false,HTTP_1_1"})
  void resetsAReplyWhoseLaterPageCannotBeRead(String suffix, HttpClient.Version version)
      throws Exception {
    startApi(SMALL_BUDGET_BYTES);
    router.laterPageFilter = (_, _) -> QueryPlanner.buildFailure(RESULT_CODE_NO_QUORUM, "");

    assertThatIOException()
        .isThrownBy(
            () ->
                api.client.send(
                    buildRequest(suffix).version(version).build(), BodyHandlers.discarding()));
  }

  private void startApi(int budgetBytes) throws Exception {
    var limits = new HttpLimits(999, 999, budgetBytes, TIMEOUT, TIMEOUT);
    api =
        new ApiFixture(
            directory,
            Mode.INSECURE,
            limits,
            cluster -> {
              router = new PagingRouter(cluster);
              return router;
            });
    api.cluster.task = TASK;
  }

  private HttpRequest.Builder buildRequest(String suffix) {
    return HttpRequest.newBuilder(api.resolvePath(PATH + suffix));
  }

  private Socket openStalledStream() throws IOException {
    var socket = new Socket();
    socket.setReceiveBufferSize(4 << 10);
    socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), api.port));
    String request = "GET " + PATH + "/events HTTP/1.1\r\nHost: localhost\r\n\r\n";
    socket.getOutputStream().write(request.getBytes(UTF_8));
    return socket;
  }

  /** Returns a finished task whose first step became conflicted in its last page. */
  private static TaskSnapshot createTask() {
    var task = TaskSnapshot.newBuilder();
    task.getSummaryBuilder()
        .setTaskId("trip")
        .setInstance(1)
        .setState(TaskState.TASK_STATE_COMPLETED)
        .setFinishedAtMillis(1);
    addEvent(task).getStartedBuilder().setInput(ByteString.copyFromUtf8("{}"));
    var body = ByteString.copyFromUtf8('"' + "x".repeat(BODY_BYTES) + '"');
    for (int index = 0; index < STEP_COUNT; index++) {
      addEvent(task)
          .getStepScheduledBuilder()
          .setStepIndex(index)
          .getDefinitionBuilder()
          .setName("step-" + index)
          .setKind(StepKind.STEP_KIND_EFFECT);
      addEvent(task)
          .getStepCompletedBuilder()
          .setStepIndex(index)
          .getResultBuilder()
          .setOutcome(Outcome.OUTCOME_SUCCEEDED)
          .getResponseBuilder()
          .setBody(body);
    }
    addEvent(task).getEffectConflictedBuilder().setStepIndex(0);
    return task.build();
  }

  private static HistoryEvent.Builder addEvent(TaskSnapshot.Builder task) {
    int sequence = task.getEventsCount();
    return task.addEventsBuilder().setSequence(sequence);
  }
}
