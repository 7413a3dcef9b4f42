package dev.baton.harness.load;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.RateLimiter;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.baton.harness.client.BlockingApiClient;
import dev.baton.harness.client.BlockingApiClient.JsonReply;
import dev.baton.harness.record.CompositionRecord;
import dev.baton.harness.record.CompositionRecord.Booking;
import dev.baton.harness.record.CompositionRecord.Schedule;
import dev.baton.harness.record.CompositionRecord.Update;
import dev.baton.harness.workload.CompositionSettings;
import dev.baton.protocol.Limits;
import io.vertx.core.json.Json;
import io.vertx.core.json.JsonArray;
import io.vertx.core.json.JsonObject;
import java.net.URLEncoder;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;

/**
 * Runs a scenario's composition. A booking runs its legs as children, receives a signal from each,
 * answers two updates and makes a last call. Its client sends every write to two regions.
 */
public final class CompositionLoad implements AutoCloseable {
  private static final int UPDATE_COUNT = 2;
  private static final int MAX_LEG_SLEEP_MILLIS = 2_000;

  /** Some cancellations then find running legs, and others completed ones. */
  private static final int MAX_CLIENT_DELAY_MILLIS = 5_000;

  private static final int READ_CONCURRENCY = 128;
  private static final Duration FINAL_READ_TIMEOUT = Duration.ofMinutes(2);

  private final CompositionSettings settings;
  private final BlockingApiClient client;
  private final SplittableRandom random;
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final Map<String, Booking> bookingsByTaskId = new ConcurrentSkipListMap<>();
  private final Map<String, Long> creationSecondsByScheduleId = new ConcurrentSkipListMap<>();
  private final Map<String, JsonNode> statusesByTaskId = new ConcurrentHashMap<>();
  private final Future<List<Future<?>>> starter;
  private volatile boolean isStopped;

  /** Starts the load. */
  public CompositionLoad(CompositionSettings settings, BlockingApiClient client, long seed) {
    this.settings = settings;
    this.client = client;
    random = new SplittableRandom(seed);
    starter = executor.submit(this::startTasks);
  }

  /**
   * Stops the starts, lets the tasks finish for up to {@code drainTimeout}, and reads all statuses.
   */
  public CompositionRecord stopAndDrain(Duration drainTimeout)
      throws InterruptedException, ExecutionException, TimeoutException {
    isStopped = true;
    long deadlineNanos = System.nanoTime() + drainTimeout.toNanos();
    for (Future<?> booking : starter.get(drainTimeout.toNanos(), NANOSECONDS)) {
      try {
        booking.get(deadlineNanos - System.nanoTime(), NANOSECONDS);
      } catch (TimeoutException e) {
        booking.cancel(true); // The checker reports that it has not finished.
      }
    }
    return executor.submit(this::readRecord).get(FINAL_READ_TIMEOUT.toNanos(), NANOSECONDS);
  }

  @Override
  public void close() {
    executor.shutdownNow();
    client.close();
  }

  private List<Future<?>> startTasks() throws InterruptedException {
    for (int index = 0; index < settings.scheduleCount(); index++) {
      String scheduleId = "report-" + index;
      sendWrite(
          index,
          "PUT",
          "/v1/schedules/" + scheduleId,
          formatPlan(buildEffect("report")).put("interval", "1s").put("overlap", "allow").encode());
      creationSecondsByScheduleId.put(scheduleId, Instant.now().getEpochSecond());
    }
    List<Future<?>> bookings = new ArrayList<>();
    var rate = RateLimiter.create(settings.bookingsPerSecond());
    while (!isStopped) {
      rate.acquire();
      String taskId = "booking-" + bookings.size();
      SplittableRandom bookingRandom = random.split();
      bookings.add(executor.submit(() -> runBooking(taskId, bookingRandom)));
    }
    return bookings;
  }

  @CanIgnoreReturnValue
  private Booking runBooking(String taskId, SplittableRandom bookingRandom)
      throws InterruptedException {
    String target = "/v1/tasks/" + taskId;
    int regionIndex = bookingRandom.nextInt(Limits.REGION_COUNT);
    boolean isCancelled = bookingRandom.nextDouble() < settings.cancelledFraction();
    List<Update> updates = new CopyOnWriteArrayList<>();
    sendWrite(regionIndex, "PUT", target, buildBooking(bookingRandom).encode());
    bookingsByTaskId.put(taskId, new Booking(taskId, isCancelled, updates, null));
    Thread.sleep(bookingRandom.nextInt(MAX_CLIENT_DELAY_MILLIS));
    if (isCancelled) {
      sendWrite(regionIndex, "POST", target + "/cancel", "{}");
    }
    for (int index = 0; !isCancelled && index < UPDATE_COUNT; index++) {
      String updateId = "change-" + index;
      updates.add(
          new Update(
              updateId,
              List.of(
                  sendUpdate(regionIndex, target, updateId),
                  sendUpdate(regionIndex + 1, target, updateId))));
    }
    JsonReply status;
    do {
      status =
          client.sendRequest(
              regionIndex, "GET", target + "?include_payloads=false&" + BlockingApiClient.WAIT, "");
    } while (status.statusCode() == 200 && isActive(status.body()));
    var booking = new Booking(taskId, isCancelled, updates, System.nanoTime());
    bookingsByTaskId.put(taskId, booking);
    return booking;
  }

  /** Returns the task's answer, or the code of the refusal. */
  private String sendUpdate(int regionIndex, String taskTarget, String updateId)
      throws InterruptedException {
    JsonReply reply;
    do {
      reply =
          client.sendRequest(
              regionIndex,
              "PUT",
              taskTarget + "/updates/change/" + updateId + "?" + BlockingApiClient.WAIT,
              Json.encode(updateId));
    } while (reply.statusCode() == 202);
    return reply.body().path(reply.statusCode() == 200 ? "result" : "code").asText();
  }

  private void sendWrite(int regionIndex, String method, String target, String body)
      throws InterruptedException {
    for (int offset = 0; offset < 2; offset++) {
      JsonReply reply = client.sendRequest(regionIndex + offset, method, target, body);
      checkState(reply.statusCode() < 300, "%s %s got %s", method, target, reply);
    }
  }

  private CompositionRecord readRecord() throws InterruptedException, ExecutionException {
    List<Schedule> schedules = new ArrayList<>();
    for (Map.Entry<String, Long> schedule : creationSecondsByScheduleId.entrySet()) {
      long deletedSeconds = Instant.now().getEpochSecond();
      client.sendRequest(0, "DELETE", "/v1/schedules/" + schedule.getKey(), "");
      schedules.add(
          new Schedule(
              schedule.getKey(),
              schedule.getValue(),
              deletedSeconds,
              listTaskIds("schedule=" + schedule.getKey())));
    }
    List<String> legIds = listTaskIds("role=leg");
    readStatuses(bookingsByTaskId.keySet());
    readStatuses(legIds);
    for (Schedule schedule : schedules) {
      readStatuses(schedule.taskIds());
    }
    return new CompositionRecord(
        settings.legCount(),
        List.copyOf(bookingsByTaskId.values()),
        schedules,
        legIds,
        statusesByTaskId);
  }

  private List<String> listTaskIds(String label) throws InterruptedException {
    List<String> taskIds = new ArrayList<>();
    String page = "";
    while (true) {
      JsonNode listing =
          client
              .sendRequest(
                  0, "GET", "/v1/tasks?label=" + URLEncoder.encode(label, UTF_8) + page, "")
              .body();
      checkState(
          !listing.path("incomplete").asBoolean(true),
          "The listing of label=%s is incomplete: %s",
          label,
          listing);
      listing.path("tasks").forEach(task -> taskIds.add(task.path("id").asText()));
      if (!listing.hasNonNull("next_page_token")) {
        return taskIds;
      }
      page = "&page_token=" + URLEncoder.encode(listing.get("next_page_token").asText(), UTF_8);
    }
  }

  /** The wait lets the last runs of a schedule finish. */
  private void readStatuses(Collection<String> taskIds)
      throws InterruptedException, ExecutionException {
    for (List<String> batch : Iterables.partition(taskIds, READ_CONCURRENCY)) {
      List<Callable<JsonReply>> reads = new ArrayList<>();
      for (String taskId : batch) {
        reads.add(
            () ->
                client.sendRequest(
                    0, "GET", "/v1/tasks/" + taskId + "?" + BlockingApiClient.WAIT, ""));
      }
      for (Future<JsonReply> read : executor.invokeAll(reads)) {
        if (read.get().statusCode() == 200) {
          ObjectNode status = (ObjectNode) read.get().body();
          status.remove("input");
          statusesByTaskId.put(status.path("id").asText(), status);
        }
      }
    }
  }

  private static boolean isActive(JsonNode status) {
    return Set.of("running", "compensating").contains(status.path("state").asText());
  }

  private JsonObject buildBooking(SplittableRandom bookingRandom) {
    var legs = new JsonArray();
    List<JsonObject> steps = new ArrayList<>(List.of(JsonObject.of("parallel", legs)));
    for (int index = 0; index < settings.legCount(); index++) {
      String name = "leg-" + index;
      JsonObject leg =
          formatPlan(
              buildEffect("hold").put("compensation", buildRequest("release")),
              JsonObject.of(
                  "name", "delay", "sleep_ms", bookingRandom.nextInt(MAX_LEG_SLEEP_MILLIS)),
              JsonObject.of(
                  "name",
                  "notify",
                  "send_signal",
                  JsonObject.of("parent", true, "name", "held", "value", name)),
              buildEffect("ticket").put("compensation", buildRequest("refund")));
      legs.add(
          JsonObject.of("name", name, "child", leg.put("labels", JsonObject.of("role", "leg"))));
      steps.add(JsonObject.of("name", "held-" + index, "signal", "held"));
    }
    for (int index = 0; index < UPDATE_COUNT; index++) {
      steps.add(JsonObject.of("name", "change-" + index, "update", "change"));
    }
    steps.add(buildEffect("capture"));
    return formatPlan(steps.toArray(JsonObject[]::new));
  }

  private static JsonObject formatPlan(JsonObject... steps) {
    return JsonObject.of("type", "plan", "input", JsonObject.of("steps", List.of(steps)));
  }

  private JsonObject buildEffect(String name) {
    return JsonObject.of("name", name, "effect", buildRequest(name));
  }

  private JsonObject buildRequest(String name) {
    return JsonObject.of(
        "provider", settings.provider(), "path", "/composition/" + name, "body", JsonObject.of());
  }
}
