package dev.baton.server.http.exchange;

import dev.baton.protocol.Limits;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.ext.web.RoutingContext;
import java.time.Duration;

/**
 * Buffers one request body within a size, time and memory limit. Vert.x's BodyHandler has only the
 * first, and would decode the JSON that {@code curl -d} sends as a form.
 */
final class BodyReader {
  private static final int MAX_ENVELOPE_BYTES = 128 << 10;
  static final int MAX_BODY_BYTES = Limits.MAX_PAYLOAD_BYTES + MAX_ENVELOPE_BYTES;

  private final RequestMemory memory;
  private final Buffer body = Buffer.buffer();
  private final Promise<byte[]> result = Promise.promise();

  BodyReader(RequestMemory memory) {
    this.memory = memory;
  }

  Future<byte[]> readBody(RoutingContext context, Duration timeout) {
    HttpServerRequest request = context.request();
    String declaredLength = request.getHeader(HttpHeaders.CONTENT_LENGTH);
    if (declaredLength != null && Long.parseLong(declaredLength) > MAX_BODY_BYTES) {
      return Future.failedFuture(rejectSize());
    }
    if (request.headers().contains(HttpHeaders.EXPECT, HttpHeaders.CONTINUE, true)) {
      request.response().writeContinue();
    }
    long timerId =
        context.vertx().setTimer(timeout.toMillis(), _ -> result.tryFail(rejectDelay(timeout)));
    request
        .handler(this::appendChunk)
        .exceptionHandler(
            e -> result.tryFail(ApiException.rejectRequest("The body is incomplete: " + e)))
        .endHandler(_ -> result.tryComplete(body.getBytes()));
    return result.future().andThen(_ -> context.vertx().cancelTimer(timerId));
  }

  private void appendChunk(Buffer chunk) {
    if (result.future().isComplete()) {
      return;
    }
    int newLength = body.length() + chunk.length();
    if (newLength > MAX_BODY_BYTES) {
      result.fail(rejectSize());
      return;
    }
    try {
      memory.resize(newLength);
      body.appendBuffer(chunk);
    } catch (ApiException e) {
      result.fail(e);
    }
  }

  private static ApiException rejectSize() {
    return new ApiException(
        ErrorCode.PAYLOAD_TOO_LARGE,
        "The request body is too large: the limit of a payload is %d bytes"
            .formatted(Limits.MAX_PAYLOAD_BYTES));
  }

  private static ApiException rejectDelay(Duration timeout) {
    return new ApiException(
        ErrorCode.REQUEST_TIMEOUT,
        "The request body did not arrive within %d ms".formatted(timeout.toMillis()));
  }
}
