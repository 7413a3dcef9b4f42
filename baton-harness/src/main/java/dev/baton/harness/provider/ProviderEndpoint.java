package dev.baton.harness.provider;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.primitives.Longs;
import dev.baton.harness.provider.SimulatedProvider.CallResult;
import dev.baton.harness.provider.SimulatedProvider.KeyState;
import dev.baton.harness.record.Event;
import dev.baton.harness.record.Event.CallArrived;
import dev.baton.harness.record.Event.CallEnded;
import dev.baton.harness.record.Event.Disposition;
import dev.baton.harness.record.Event.Ending;
import dev.baton.harness.record.Event.StatusQueried;
import dev.baton.harness.workload.CallId;
import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;

/** Serves one provider's HTTP interface on one event loop, and records every request. */
final class ProviderEndpoint implements Handler<HttpServerRequest> {
  private static final String STATUS_PATH_PREFIX = "/effects/";
  private static final long HTTP2_CANCEL = 8;

  private final Vertx vertx;
  private final SimulatedProvider provider;
  private final int providerIndex;
  private final Consumer<Event> recorder;
  private final RandomGenerator random;

  ProviderEndpoint(
      Vertx vertx,
      SimulatedProvider provider,
      int providerIndex,
      Consumer<Event> recorder,
      RandomGenerator random) {
    this.vertx = vertx;
    this.provider = provider;
    this.providerIndex = providerIndex;
    this.recorder = recorder;
    this.random = random;
  }

  @Override
  public void handle(HttpServerRequest request) {
    String key = request.getHeader("idempotency-key");
    if (request.method().equals(HttpMethod.GET)) {
      handleGet(request);
    } else if (key == null) {
      JsonReplies.sendError(request.response(), 400, "The Idempotency-Key header is missing");
    } else {
      var checksum = new CRC32C();
      request.handler(chunk -> checksum.update(chunk.getBytes()));
      request.endHandler(_ -> handleCall(request, Event.hashKey(key), (int) checksum.getValue()));
    }
  }

  private void handleGet(HttpServerRequest request) {
    if (!request.path().startsWith(STATUS_PATH_PREFIX)) {
      // A query without side effects, such as a price lookup in an example.
      byte[] body = provider.createReplyBody(random.nextLong());
      JsonReplies.sendJson(request.response(), 200, Buffer.buffer(body));
    } else if (provider.getSettings().answersStatusQueries()) {
      handleStatusQuery(request);
    } else {
      JsonReplies.sendError(request.response(), 404, "This provider answers no status queries");
    }
  }

  private void handleStatusQuery(HttpServerRequest request) {
    long nowNanos = System.nanoTime();
    long keyHash = Event.hashKey(request.path().substring(STATUS_PATH_PREFIX.length()));
    KeyState state = provider.handleStatusQuery(keyHash, nowNanos);
    recorder.accept(
        new StatusQueried(
            state.call().taskIndex(),
            state.call().stepIndex(),
            nowNanos,
            findRegionIndex(request),
            providerIndex,
            state.answer()));
    JsonReplies.sendKeyState(request.response(), provider, state);
  }

  private void handleCall(HttpServerRequest request, long keyHash, int bodyChecksum) {
    long nowNanos = System.nanoTime();
    CallId call = CallId.parsePath(request.path());
    CallResult result = provider.handleCall(call, keyHash, nowNanos, random);
    var arrival =
        new CallArrived(
            call.taskIndex(),
            call.stepIndex(),
            nowNanos,
            findRegionIndex(request),
            parseNumericHeader(request, "baton-owner-epoch", 0),
            keyHash,
            bodyChecksum,
            result.disposition(),
            result.statusCode(),
            result.receipt(),
            (int) request.bytesRead() + provider.getReplyBytes());
    recorder.accept(arrival);
    var openCall = new OpenCall(request.response(), arrival);
    long delayMillis = Math.ceilDiv(result.replyNanos() - nowNanos, MILLISECONDS.toNanos(1));
    if (delayMillis == 0) {
      openCall.sendReply(result);
    } else {
      request.response().closeHandler(_ -> openCall.tryEnd(Ending.CLOSED_BY_CALLER));
      vertx.setTimer(delayMillis, _ -> openCall.sendReply(result));
    }
  }

  /** On loopback all regions have one source address, so a header names the region. */
  private int findRegionIndex(HttpServerRequest request) {
    return (int) parseNumericHeader(request, "baton-test-region", Event.UNKNOWN_REGION);
  }

  private static long parseNumericHeader(
      HttpServerRequest request, String name, long defaultValue) {
    String value = request.getHeader(name);
    return value == null ? defaultValue : requireNonNullElse(Longs.tryParse(value), defaultValue);
  }

  /** A request that has arrived. It ends once, with the reply or when the caller closes it. */
  private final class OpenCall {
    private final HttpServerResponse response;
    private final CallArrived arrival;
    private boolean ended;

    OpenCall(HttpServerResponse response, CallArrived arrival) {
      this.response = response;
      this.arrival = arrival;
    }

    void sendReply(CallResult result) {
      if (result.disposition() == Disposition.REJECTED) {
        if (tryEnd(Ending.REJECTION_SENT)) {
          JsonReplies.sendError(response, result.statusCode(), "The request was not applied");
        }
      } else if (result.replyLost()) {
        if (tryEnd(Ending.REPLY_LOST)) {
          response.reset(HTTP2_CANCEL); // With HTTP/1.1 this closes the connection.
        }
      } else if (tryEnd(Ending.OUTCOME_SENT)) {
        byte[] body = provider.createReplyBody(result.receipt());
        JsonReplies.sendJson(response, result.statusCode(), Buffer.buffer(body));
      }
    }

    boolean tryEnd(Ending ending) {
      if (ended) {
        return false;
      }
      ended = true;
      recorder.accept(
          new CallEnded(
              arrival.taskIndex(),
              arrival.stepIndex(),
              System.nanoTime(),
              arrival.regionIndex(),
              arrival.timeNanos(),
              ending));
      return true;
    }
  }
}
