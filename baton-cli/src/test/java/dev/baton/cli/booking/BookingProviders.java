package dev.baton.cli.booking;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.json.JsonObject;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The example's providers, with a record of each booking. All but {@code email} deduplicate. */
final class BookingProviders implements AutoCloseable {
  /** Recorded among a booking's effects when the outcome of its capture becomes available. */
  static final String CAPTURE_DISCLOSED = "capture disclosed";

  private static final long LATENCY_MILLIS = 500;

  private final Vertx vertx = Vertx.vertx();
  private final Map<String, JsonObject> repliesByKey = new HashMap<>();
  private final ListMultimap<String, String> effectsByBookingId = ArrayListMultimap.create();
  private final Set<String> withheldReferences = new HashSet<>();
  private final String baseUrl;

  BookingProviders(String address) {
    int port =
        vertx
            .createHttpServer()
            .requestHandler(this::handleRequest)
            .listen(0, address)
            .await()
            .actualPort();
    baseUrl = "http://" + address + ":" + port;
  }

  /** Returns the reference in the reply to {@code POST /resource}. */
  static String createReference(String resource, String bookingId) {
    return resource.replace('/', '-') + "-" + bookingId;
  }

  /** Returns the {@code providers} section of the cluster configuration. */
  Map<String, Object> buildConfig() {
    Map<String, Object> deduplicating =
        Map.of(
            "base_url",
            baseUrl,
            "deduplication",
            Map.of("retention", "1h", "methods", List.of("POST", "DELETE")),
            "status_query",
            Map.of("path", "/effects/{key}", "max_per_second", 100));
    return Map.of(
        "airline",
        deduplicating,
        "hotel",
        deduplicating,
        "card",
        deduplicating,
        "email",
        Map.of("base_url", baseUrl));
  }

  /** The capture will apply, but be answered with 500, and its status with {@code in_progress}. */
  synchronized void withholdCapture(String bookingId) {
    withheldReferences.add(createReference("captures", bookingId));
  }

  synchronized void discloseCapture(String bookingId) {
    withheldReferences.remove(createReference("captures", bookingId));
    effectsByBookingId.put(bookingId, CAPTURE_DISCLOSED);
  }

  /** Returns the request lines of the applied effects, in order. */
  synchronized List<String> listEffects(String bookingId) {
    return List.copyOf(effectsByBookingId.get(bookingId));
  }

  /** Returns the effects whose Booking-Id starts with {@code prefix}, by that ID. */
  synchronized ListMultimap<String, String> groupEffects(String prefix) {
    return ImmutableListMultimap.copyOf(
        Multimaps.filterKeys(effectsByBookingId, id -> id.startsWith(prefix)));
  }

  @Override
  public void close() {
    vertx.close().await();
  }

  private synchronized void handleRequest(HttpServerRequest request) {
    if (request.path().startsWith("/effects/")) {
      answerStatusQuery(request, repliesByKey.get(request.path().substring("/effects/".length())));
      return;
    }
    String bookingId = request.getHeader("Booking-Id");
    JsonObject reply =
        JsonObject.of("reference", createReference(request.path().substring(1), bookingId));
    boolean isNewKey = repliesByKey.put(request.getHeader("Idempotency-Key"), reply) == null;
    if (isNewKey || request.path().startsWith("/messages/")) {
      effectsByBookingId.put(bookingId, request.method() + " " + request.path());
    }
    request
        .response()
        .setStatusCode(isWithheld(reply) ? 500 : 200)
        .putHeader("Request-Id", createReference("request", bookingId));
    vertx.setTimer(LATENCY_MILLIS, _ -> request.response().end(reply.encode()));
  }

  private void answerStatusQuery(HttpServerRequest request, @Nullable JsonObject reply) {
    if (reply == null) {
      request.response().setStatusCode(404).end(JsonObject.of("state", "not_found").encode());
    } else if (isWithheld(reply)) {
      request.response().end(JsonObject.of("state", "in_progress").encode());
    } else {
      request
          .response()
          .end(JsonObject.of("state", "completed", "status_code", 200, "body", reply).encode());
    }
  }

  private boolean isWithheld(JsonObject reply) {
    return withheldReferences.contains(reply.getString("reference"));
  }
}
