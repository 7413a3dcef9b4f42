package dev.baton.sdk;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.util.RawValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.protocol.Durations;
import dev.baton.protocol.PathTemplate;
import dev.baton.protocol.ScheduleTiming;
import dev.baton.protocol.TraceParents;
import dev.baton.protocol.json.InvalidJsonException;
import dev.baton.protocol.json.JsonCodec;
import dev.baton.sdk.runtime.Payloads;
import io.opentelemetry.api.trace.Span;
import java.net.HttpURLConnection;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A thread-safe client of the HTTP API. Every request is idempotent, so after a failure or a few
 * normal latencies it is repeated at the next server. Refusals are thrown as {@link
 * BatonException}.
 */
public final class BatonClient implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(BatonClient.class);

  private static final Duration DEFAULT_RETRY_TIMEOUT = Duration.ofSeconds(30);

  private record ScheduleListing(
      List<ScheduleStatus> schedules,
      @JsonProperty("next_page_token") @Nullable String nextPageToken,
      boolean incomplete) {}

  private final FailoverHttpClient httpClient;

  public BatonClient(ClusterEndpoint endpoint) {
    this(endpoint, DEFAULT_RETRY_TIMEOUT);
  }

  /** After {@code retryTimeout}, a request starts no further round of attempts. */
  public BatonClient(ClusterEndpoint endpoint, Duration retryTimeout) {
    this(new FailoverHttpClient(endpoint, retryTimeout));
  }

  BatonClient(FailoverHttpClient httpClient) {
    this.httpClient = httpClient;
  }

  /**
   * Returns once the task is saved. Within the cluster's {@code id_retention}, repeating a start
   * with the same type and input is harmless: the first labels and timeout stand.
   */
  public void startTask(String taskId, String type, Object input) throws InterruptedException {
    startTask(taskId, type, input, StartOptions.DEFAULT);
  }

  /** Logs a warning if the labels are {@link LabelStatus#NOT_SAVED}. */
  public void startTask(String taskId, String type, Object input, StartOptions options)
      throws InterruptedException {
    if (startTaskAndCheckLabels(taskId, type, input, options) == LabelStatus.NOT_SAVED) {
      logger.warn(
          "PUT {} did not save its labels: the task was already started with other labels",
          createTaskPath(taskId));
    }
  }

  /** As {@code startTask}. The task is saved whichever status is returned. */
  public LabelStatus startTaskAndCheckLabels(
      String taskId, String type, Object input, StartOptions options) throws InterruptedException {
    Map<String, Object> body = createStartBody(type, input, options);

    String traceParent =
        requireNonNullElse(options.traceParent(), TraceParents.formatHeader(Span.current()));
    HttpResponse<byte[]> reply =
        httpClient.sendRequest(
            "PUT",
            createTaskPath(taskId),
            traceParent.isEmpty() ? Map.of() : Map.of(TraceParents.HEADER_NAME, traceParent),
            JsonCodec.ENVELOPE.writeValue(body));
    return reply.statusCode() == HttpURLConnection.HTTP_CREATED || Map.of().equals(options.labels())
        ? LabelStatus.SAVED
        : parseLabelStatus(reply.body());
  }

  /** Saves the task's only signal of this name. */
  public void signalTask(String taskId, String signalName, Object value)
      throws InterruptedException {
    String path = PathTemplate.expandPath("/signals/{name}", List.of(signalName));
    httpClient.sendRequest("PUT", createTaskPath(taskId) + path, Payloads.encodeValue(value));
  }

  /** Appends a signal to the task's queue of this name, unless {@code signalId} is a repeat. */
  public void signalTask(String taskId, String signalName, String signalId, Object value)
      throws InterruptedException {
    String path = PathTemplate.expandPath("/signals/{name}/{id}", List.of(signalName, signalId));
    httpClient.sendRequest("PUT", createTaskPath(taskId) + path, Payloads.encodeValue(value));
  }

  /**
   * Sends an update to the task, and returns the task's answer. A repeat with the same {@code
   * updateId} and value gets the same answer.
   *
   * @throws UpdateRejectedException if the task has rejected the update, or ended without an answer
   * @throws TimeoutException if the update is saved, and has no answer after {@code timeout}
   */
  public <T> T updateTask(
      String taskId,
      String updateName,
      String updateId,
      Object value,
      Class<T> resultType,
      Duration timeout)
      throws InterruptedException, TimeoutException {
    String path = PathTemplate.expandPath("/updates/{name}/{id}", List.of(updateName, updateId));
    HttpResponse<byte[]> reply;
    try {
      reply =
          httpClient.sendUpdate(
              createTaskPath(taskId) + path, Payloads.encodeValue(value), timeout);
    } catch (BatonException e) {
      throw e.getCode().equals("UPDATE_REJECTED") ? new UpdateRejectedException(e.getDetail()) : e;
    }
    if (reply.statusCode() == HttpURLConnection.HTTP_ACCEPTED) {
      throw new TimeoutException(
          "Update \"%s\" of task \"%s\" is still pending after %s"
              .formatted(updateId, taskId, timeout));
    }
    return Payloads.decodeValue(TaskResults.extractResult(reply.body()), resultType);
  }

  /**
   * Returns once the request is saved. The task then runs its compensations, unless no step is left
   * to stop.
   */
  public void cancelTask(String taskId) throws InterruptedException {
    httpClient.sendRequest("POST", createTaskPath(taskId) + "/cancel", ByteString.EMPTY);
  }

  /**
   * States that no attempt of an unresolved effect up to {@code attempt} was applied, and has it
   * sent once more with the same key and bytes. It needs an operator's token.
   *
   * @throws BatonException with the code {@code CALL_IN_FLIGHT} while an attempt can still arrive
   */
  public void resendEffect(String effectKey, int attempt, String reason)
      throws InterruptedException {
    httpClient.sendRequest(
        "POST",
        PathTemplate.expandPath("/v1/effects/{key}/resend", List.of(effectKey)),
        JsonCodec.ENVELOPE.writeValue(Map.of("attempt", attempt, "reason", reason)));
  }

  /**
   * Lets a task that has survived a data loss send its further effects. It needs an operator's
   * token.
   */
  public void releaseTask(String taskId, String reason) throws InterruptedException {
    httpClient.sendRequest(
        "POST",
        createTaskPath(taskId) + "/release",
        JsonCodec.ENVELOPE.writeValue(Map.of("reason", reason)));
  }

  /**
   * States that the step {@code stepName}, whose compensation has failed, was reversed by hand. The
   * task continues without it. This requires the operator role.
   */
  public void skipCompensation(String taskId, String stepName, String reason)
      throws InterruptedException {
    String path = PathTemplate.expandPath("/compensations/{step_name}/skip", List.of(stepName));
    httpClient.sendRequest(
        "POST",
        createTaskPath(taskId) + path,
        JsonCodec.ENVELOPE.writeValue(Map.of("reason", reason)));
  }

  public TaskStatus getStatus(String taskId) throws InterruptedException {
    return fetchDocument(createTaskPath(taskId), TaskStatus.class);
  }

  /** Omits the task's result and the steps' bodies, which dominate the cost of a large status. */
  public TaskStatus getStatusWithoutPayloads(String taskId) throws InterruptedException {
    return fetchDocument(createTaskPath(taskId) + "?include_payloads=false", TaskStatus.class);
  }

  /**
   * Waits until the task has completed.
   *
   * @throws TaskNotCompletedException if the task ends in another state, or is suspended
   */
  public <T> T awaitResult(String taskId, Class<T> resultType, Duration timeout)
      throws InterruptedException, TimeoutException {
    TaskStatus status = httpClient.awaitStop(createTaskPath(taskId), timeout);
    return switch (status.state()) {
      case "completed" -> {
        byte[] document = httpClient.sendQueuedRead(createTaskPath(taskId)).body();
        yield Payloads.decodeValue(TaskResults.extractResult(document), resultType);
      }
      case "running", "compensating" ->
          throw new TimeoutException(
              "Task \"%s\" is still %s after %s".formatted(taskId, status.state(), timeout));
      default -> throw new TaskNotCompletedException(status);
    };
  }

  /** Creates or replaces a schedule. Its tasks have the label {@code schedule=scheduleId}. */
  public void putSchedule(String scheduleId, Schedule schedule, String type, Object input)
      throws InterruptedException {
    putSchedule(scheduleId, schedule, type, input, StartOptions.DEFAULT);
  }

  /** Each task gets the labels, timeout and type version of {@code options}. */
  public void putSchedule(
      String scheduleId, Schedule schedule, String type, Object input, StartOptions options)
      throws InterruptedException {
    Map<String, Object> body = createStartBody(type, input, options);
    ScheduleTiming timing = schedule.getTiming();
    if (timing.getInterval().isEmpty()) {
      body.put("cron", timing.getCron());
      body.put("time_zone", timing.getTimeZone());
    } else {
      body.put("interval", timing.getInterval());
    }
    body.put("overlap", schedule.allowsOverlap() ? "allow" : "skip");
    httpClient.sendRequest(
        "PUT", createSchedulePath(scheduleId), JsonCodec.ENVELOPE.writeValue(body));
  }

  public ScheduleStatus getSchedule(String scheduleId) throws InterruptedException {
    return fetchDocument(
        createSchedulePath(scheduleId) + "?include_payloads=false", ScheduleStatus.class);
  }

  /** Returns all schedules, in the order of their IDs. */
  public List<ScheduleStatus> listSchedules() throws InterruptedException {
    List<ScheduleStatus> schedules = new ArrayList<>();
    for (String pageToken = ""; pageToken != null; ) {
      ScheduleListing page =
          fetchDocument(
              "/v1/schedules?page_size=5000&page_token=" + pageToken, ScheduleListing.class);
      if (page.incomplete()) {
        throw new BatonException(
            BatonException.UNAVAILABLE, "A shard did not list its schedules", null);
      }
      schedules.addAll(page.schedules());
      pageToken = page.nextPageToken();
    }
    schedules.sort(Comparator.comparing(ScheduleStatus::id));
    return schedules;
  }

  /**
   * The tasks that the schedule has started continue.
   *
   * @throws BatonException with the code {@code SCHEDULE_NOT_FOUND} if there is no such schedule
   */
  public void deleteSchedule(String scheduleId) throws InterruptedException {
    httpClient.sendRequest("DELETE", createSchedulePath(scheduleId), ByteString.EMPTY);
  }

  @Override
  public void close() {
    httpClient.close();
  }

  private static Map<String, Object> createStartBody(
      String type, Object input, StartOptions options) {
    Map<String, Object> body = new LinkedHashMap<>();
    body.put("type", type);
    ByteString inputJson = Payloads.encodeInput(type, input);
    JsonCodec.PAYLOAD.readTree(inputJson); // Throws unless a JsonPayload is exactly one value.
    body.put("input", new RawValue(inputJson.toStringUtf8()));
    body.put("labels", options.labels());
    if (options.timeout() != null) {
      body.put("timeout", Durations.formatDuration(options.timeout()));
    }
    if (options.typeVersion() != 0) {
      body.put("type_version", options.typeVersion());
    }
    return body;
  }

  private <T> T fetchDocument(String path, Class<T> type) throws InterruptedException {
    byte[] body = httpClient.sendRequest("GET", path, ByteString.EMPTY).body();
    return JsonCodec.ENVELOPE.readValue(UnsafeByteOperations.unsafeWrap(body), type);
  }

  private static String createSchedulePath(String scheduleId) {
    return PathTemplate.expandPath("/v1/schedules/{id}", List.of(scheduleId));
  }

  /** The start is saved, so an unreadable reply is not an error. */
  private static LabelStatus parseLabelStatus(byte[] replyBody) {
    JsonNode labelsSaved;
    try {
      labelsSaved =
          JsonCodec.ENVELOPE
              .readTree(UnsafeByteOperations.unsafeWrap(replyBody))
              .path("labels_saved");
    } catch (InvalidJsonException e) {
      return LabelStatus.UNKNOWN;
    }
    if (!labelsSaved.isBoolean()) {
      return LabelStatus.UNKNOWN;
    }
    return labelsSaved.booleanValue() ? LabelStatus.SAVED : LabelStatus.NOT_SAVED;
  }

  private static String createTaskPath(String taskId) {
    return PathTemplate.expandPath("/v1/tasks/{id}", List.of(taskId));
  }
}
