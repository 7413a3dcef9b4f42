package dev.baton.server.http.exchange;

import com.google.common.base.Ascii;
import dev.baton.server.http.document.JsonOutput;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.http.HttpVersion;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Function;

/** Writes replies, and bounds the memory and time that a client that reads slowly can occupy. */
final class ResponseWriter {
  /** Errors and acknowledgements are smaller, so they are never refused for lack of memory. */
  private static final int UNMETERED_BYTES = 8 << 10;

  private static final int MAX_DETAIL_LENGTH = 1000;
  private static final long DISCARD_TIMEOUT_MILLIS = 5_000;

  private final MemoryBudget budget;
  private final ConnectionGuard connections;
  private final Duration timeout;
  private final ErrorCounters errorCounters;

  ResponseWriter(
      MemoryBudget budget,
      ConnectionGuard connections,
      Duration timeout,
      ErrorCounters errorCounters) {
    this.budget = budget;
    this.connections = connections;
    this.timeout = timeout;
    this.errorCounters = errorCounters;
  }

  Future<Void> sendResponse(HttpServerRequest request, ApiResponse.Complete reply) {
    HttpServerResponse response = prepareHead(request, reply.statusCode(), reply.contentType());
    return writeMetered(request, reply.body(), response::end);
  }

  Future<Void> sendChunk(HttpServerRequest request, String contentType, Buffer chunk) {
    if (!request.response().headWritten()) {
      prepareHead(request, 200, contentType).setChunked(true);
    }
    return writeMetered(request, chunk, request.response()::write);
  }

  /** Sends an RFC 9457 problem document, or ends the reply if it has already begun. */
  Future<Void> sendProblem(HttpServerRequest request, ApiException problem) {
    HttpServerResponse response = request.response();
    if (response.ended() || response.closed()) {
      return Future.succeededFuture();
    }
    if (response.headWritten()) {
      return response.end();
    }
    ErrorCode code = problem.getCode();
    errorCounters.recordError(code);
    if (code == ErrorCode.OVERLOADED) {
      response.putHeader("Retry-After", "1");
    } else if (code == ErrorCode.UNAUTHENTICATED) {
      response.putHeader("WWW-Authenticate", "Bearer");
    }
    if (!request.isEnded()) {
      discardBody(request);
    }
    int statusCode = code.getStatusCode();
    String detail = Ascii.truncate(String.valueOf(problem.getMessage()), MAX_DETAIL_LENGTH, "...");
    Buffer document =
        JsonOutput.renderObject(
            json -> {
              json.writeStringField("type", "about:blank");
              json.writeStringField("title", HttpResponseStatus.valueOf(statusCode).reasonPhrase());
              json.writeNumberField("status", statusCode);
              json.writeStringField("code", code.name());
              json.writeStringField("detail", detail);
            });
    return sendResponse(
        request, new ApiResponse.Complete(statusCode, "application/problem+json", document));
  }

  /** Closing at once would reset the connection before a sending client has read the refusal. */
  private void discardBody(HttpServerRequest request) {
    if (request.version() != HttpVersion.HTTP_2 && request.headers().contains(HttpHeaders.EXPECT)) {
      // The client may omit the body, so the start of its next request would be ambiguous.
      request.response().putHeader(HttpHeaders.CONNECTION, HttpHeaders.CLOSE);
    }
    Vertx vertx = Vertx.currentContext().owner();
    long timerId = vertx.setTimer(DISCARD_TIMEOUT_MILLIS, _ -> abortRequest(request));
    request.handler(null).endHandler(_ -> vertx.cancelTimer(timerId)).resume();
  }

  private Future<Void> writeMetered(
      HttpServerRequest request, Buffer data, Function<Buffer, Future<Void>> write) {
    if (request.response().closed()) {
      return reportDisconnect();
    }
    int byteCount = data.length();
    boolean isMetered = byteCount > UNMETERED_BYTES;
    if (isMetered && request.method().equals(HttpMethod.GET)) {
      budget.reserveBytes(byteCount, byteCount);
    } else if (isMetered) {
      // The change is committed, and OVERLOADED would tell the client that nothing was saved.
      budget.forceReserveBytes(byteCount);
    }
    connections.recordWriteStarted(request.connection());
    Future<Void> written = Future.succeededFuture(data).compose(write);
    if (isMetered) {
      Vertx vertx = Vertx.currentContext().owner();
      long timerId =
          vertx.setTimer(
              timeout.toMillis(), _ -> connections.closeConnection(request.connection()));
      written.onComplete(
          _ -> {
            vertx.cancelTimer(timerId);
            budget.releaseBytes(byteCount);
          });
    }
    return written
        .andThen(_ -> connections.recordWriteFinished(request.connection()))
        .recover(
            failure ->
                failure instanceof IOException ? reportDisconnect() : Future.failedFuture(failure));
  }

  /** A write can fail before Vert.x marks the response as closed. Neither is a server error. */
  private static Future<Void> reportDisconnect() {
    return Future.failedFuture(ApiException.rejectRequest("The client has disconnected"));
  }

  private void abortRequest(HttpServerRequest request) {
    if (request.version() == HttpVersion.HTTP_2) {
      request.response().reset();
    } else {
      connections.closeConnection(request.connection());
    }
  }

  private static HttpServerResponse prepareHead(
      HttpServerRequest request, int statusCode, String contentType) {
    return request
        .response()
        .setStatusCode(statusCode)
        .putHeader(HttpHeaders.CONTENT_TYPE, contentType)
        .putHeader(HttpHeaders.CACHE_CONTROL, "no-store")
        .putHeader("x-content-type-options", "nosniff");
  }
}
