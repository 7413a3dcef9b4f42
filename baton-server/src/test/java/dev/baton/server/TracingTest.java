package dev.baton.server;

import static dev.baton.server.InProcessCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.baton.protocol.TraceParents;
import dev.baton.sdk.BatonClient;
import dev.baton.sdk.BatonWorker;
import dev.baton.sdk.EffectRequest;
import dev.baton.sdk.LocalAttempt;
import dev.baton.sdk.LocalStep;
import dev.baton.sdk.StartOptions;
import dev.baton.sdk.TaskContext;
import io.opentelemetry.exporter.otlp.http.trace.OtlpHttpSpanExporter;
import io.opentelemetry.proto.trace.v1.Span;
import io.opentelemetry.proto.trace.v1.Status.StatusCode;
import io.opentelemetry.sdk.OpenTelemetrySdk;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import io.opentelemetry.sdk.trace.export.SimpleSpanProcessor;
import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Reads the spans of real servers and workers as a collector receives them. */
class TracingTest extends ServerTestBase {
  private static final List<String> NODE_NAMES = List.of("a1", "b1", "c1");
  private static final String PASSPORT = "passport-X1234567";
  private static final String TRACE_ID = "a1".repeat(16);
  private static final String CALLER_SPAN_ID = "b2".repeat(8);

  @AutoClose private SpanCollector collector;
  @AutoClose private OpenTelemetrySdk workerTelemetry;

  @BeforeEach
  void startCollector() throws IOException {
    collector = new SpanCollector();
    var exporter = OtlpHttpSpanExporter.builder().setEndpoint(collector.getUrl()).build();
    workerTelemetry =
        OpenTelemetrySdk.builder()
            .setTracerProvider(
                SdkTracerProvider.builder()
                    .addSpanProcessor(SimpleSpanProcessor.create(exporter))
                    .build())
            .build();
    replyPermits.release(100);
  }

  @Test
  void coversABookingWithOneTraceToWhichAReplayAddsNoSpan() throws Exception {
    InProcessCluster cluster = startTracedCluster("headers: {Authorization: secret}");
    BatonClient client = createClient(cluster, "b1", TIMEOUT);
    replyStatusCode = 429;
    try (var _ = startBookingWorker(cluster)) {
      try (var _ = TraceParents.parseContext(createTraceParent("01")).makeCurrent()) {
        client.startTask("trip", "booking", PASSPORT);
      }
      await().atMost(TIMEOUT).until(() -> !collector.listSpans("hold").isEmpty());
      replyStatusCode = 200;
      await()
          .atMost(TIMEOUT)
          .until(() -> client.getStatus("trip").steps().toString().contains("confirm"));
    }
    try (var _ = startBookingWorker(cluster)) {
      client.signalTask("trip", "confirm", true);
      client.awaitResult("trip", String.class, TIMEOUT);
    }
    flushSpans(cluster);

    Span start = collector.awaitSpan("start booking");
    assertThat(formatId(start.getParentSpanId())).isEqualTo(CALLER_SPAN_ID);
    assertThat(collector.spans)
        .allMatch(span -> formatId(span.getTraceId()).equals(TRACE_ID))
        .noneMatch(span -> span.toString().contains(PASSPORT))
        .filteredOn(span -> !span.getName().matches("start booking|insert"))
        .allMatch(span -> span.getParentSpanId().equals(start.getSpanId()))
        .extracting(Span::getName)
        .containsOnly("save", "hold", "takeover", "capture", "task booking")
        .containsOnlyOnce("capture", "task booking");
    assertThat(collector.listSpans("save"))
        .extracting(span -> span.getStatus().getCode())
        .containsExactlyInAnyOrder(StatusCode.STATUS_CODE_ERROR, StatusCode.STATUS_CODE_UNSET);
    assertThat(collector.listSpans("insert"))
        .extracting(Span::getParentSpanId)
        .containsExactlyInAnyOrderElementsOf(
            collector.listSpans("save").stream().map(Span::getSpanId).toList());
    assertThat(collector.listSpans("hold").toString()).contains("not_applied", "429", "succeeded");
    assertThat(collector.spans)
        .filteredOn(
            span ->
                span.getKind() == Span.SpanKind.SPAN_KIND_CLIENT
                    && !span.toString().contains("not_sent"))
        .extracting(span -> "00-" + TRACE_ID + "-" + formatId(span.getSpanId()) + "-01")
        .containsExactlyInAnyOrderElementsOf(receivedTraceParents);
    assertThat(collector.authorizationValues).containsExactly("secret");
  }

  @Test
  void followsTheCallersSamplingDecisionAndOtherwiseTheRatio() throws Exception {
    InProcessCluster cluster = startTracedCluster("sample_ratio: 0");
    startWorker(cluster);
    BatonClient client = createClient(cluster, "b1", TIMEOUT);

    client.startTask("plain", TASK_TYPE, 1);
    for (String flags : List.of("00", "01")) {
      client.startTask(
          flags, TASK_TYPE, 1, StartOptions.DEFAULT.withTraceParent(createTraceParent(flags)));
    }
    for (String taskId : List.of("plain", "00", "01")) {
      client.awaitResult(taskId, Integer.class, TIMEOUT);
    }
    flushSpans(cluster);

    assertThat(collector.spans)
        .allMatch(span -> span.toString().contains("string_value: \"01\""))
        .extracting(Span::getName)
        .contains("start payment", "capture", "task payment");
    assertThat(receivedTraceParents).hasSize(2).contains(createTraceParent("00"));
  }

  @Test
  void beginsATraceAndCompletesTasksWhileTheCollectorIsDown() throws Exception {
    InProcessCluster cluster = startTracedCluster("");
    startWorker(cluster);
    BatonClient client = createClient(cluster, "b1", TIMEOUT);
    client.startTask("first", TASK_TYPE, 1);
    assertThat(collector.awaitSpan("start payment").getParentSpanId()).isEmpty();

    collector.close();
    client.startTask("second", TASK_TYPE, 2);

    assertThat(client.awaitResult("second", Integer.class, TIMEOUT)).isEqualTo(2);
  }

  private InProcessCluster startTracedCluster(String setting) throws Exception {
    InProcessCluster cluster =
        createCluster(
            "cluster",
            InProcessCluster.allocateNodes(NODE_NAMES.toArray(String[]::new)),
            "tracing:\n  endpoint: " + collector.getUrl() + "\n  " + setting);
    cluster.startMembers(NODE_NAMES);
    return cluster;
  }

  private BatonWorker startBookingWorker(InProcessCluster cluster) throws IOException {
    return BatonWorker.builder(cluster.createEndpoint("a1", "worker"), "a")
        .registerTaskType("booking", 1, String.class, this::bookTrip)
        .setOpenTelemetry(workerTelemetry)
        .start();
  }

  private String bookTrip(TaskContext context, String passport) {
    context.runLocalStep("save", LocalStep.of(String.class, attempt -> saveRow(attempt, passport)));
    context.runEffect(
        "hold", EffectRequest.post("card", "/holds/" + passport, passport, String.class));
    context.awaitSignal("confirm", Boolean.class, Duration.ofHours(1));
    return context.runEffect(
        "capture", EffectRequest.post("card", "/captures", passport, String.class));
  }

  private String saveRow(LocalAttempt attempt, String passport) throws IOException {
    workerTelemetry.getTracer("database").spanBuilder("insert").startSpan().end();
    if (attempt.number() == 1) {
      throw new IOException("Duplicate key " + passport);
    }
    return passport;
  }

  /** A server and an SDK export their queued spans when they close. */
  private void flushSpans(InProcessCluster cluster) throws IOException {
    await()
        .atMost(TIMEOUT)
        .until(() -> collector.spans.stream().anyMatch(span -> span.getName().startsWith("task ")));
    workerTelemetry.close();
    for (String nodeName : NODE_NAMES) {
      cluster.stopServer(nodeName);
    }
  }

  private static String createTraceParent(String flags) {
    return String.join("-", "00", TRACE_ID, CALLER_SPAN_ID, flags);
  }

  private static String formatId(ByteString id) {
    return HexFormat.of().formatHex(id.toByteArray());
  }
}
