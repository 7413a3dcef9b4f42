package dev.baton.server.http.exchange;

import com.google.common.base.Ascii;
import dev.baton.server.http.document.JsonOutput;
import dev.baton.server.memory.MemoryBudget;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.util.AsciiString;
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
  private static final int MAX_DETAIL_LENGTH = 1000;
  private static final long DISCARD_TIMEOUT_MILLIS = 5_000;

  // Netty validates, hashes and encodes an AsciiString faster than a String.
  private static final AsciiString CONTENT_TYPE_OPTIONS =
      AsciiString.cached("x-content-type-options");
  private static final AsciiString NO_SNIFF = AsciiString.cached("nosniff");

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

  RequestMemory createMemory() {
    return new RequestMemory(budget, timeout);
  }

  Future<Void> sendResponse(HttpServerRequest request, ApiResponse.Complete reply) {
    return sendResponse(request, createMemory(), reply);
  }

  Future<Void> sendResponse(
      HttpServerRequest request, RequestMemory memory, ApiResponse.Complete reply) {
    HttpServerResponse response = prepareHead(request, reply.statusCode(), reply.contentType());
    return writeMetered(request, memory, reply.body(), response::end);
  }

  Future<Void> sendChunk(
      HttpServerRequest request, RequestMemory memory, String contentType, Buffer chunk) {
    return writeMetered(
        request,
        memory,
        chunk,
        data -> {
          if (!request.response().headWritten()) {
            prepareHead(request, 200, contentType).setChunked(true);
          }
          return request.response().write(data);
        });
  }

  void endStream(HttpServerRequest request, String contentType) {
    if (!request.response().headWritten()) {
      prepareHead(request, 204, contentType);
    }
    request.response().end();
  }

  /** Ends a reply that has begun in a way that the client sees as a failure. */
  void abortStream(HttpServerRequest request) {
    if (!request.response().closed()) {
      abortRequest(request, Http2Error.INTERNAL_ERROR);
    }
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
    long timerId =
        vertx.setTimer(DISCARD_TIMEOUT_MILLIS, _ -> abortRequest(request, Http2Error.NO_ERROR));
    request
        .handler(null)
        .exceptionHandler(_ -> vertx.cancelTimer(timerId))
        .endHandler(_ -> vertx.cancelTimer(timerId))
        .resume();
  }

  private Future<Void> writeMetered(
      HttpServerRequest request,
      RequestMemory memory,
      Buffer data,
      Function<Buffer, Future<Void>> write) {
    if (request.response().closed()) {
      return reportDisconnect();
    }
    int byteCount = data.length();
    boolean isMetered = byteCount > RequestMemory.MAX_UNREFUSED_BYTES;
    if (isMetered && request.method().equals(HttpMethod.GET)) {
      memory.resize(byteCount);
    } else if (isMetered) {
      // The change is committed, and OVERLOADED would tell the client that nothing was saved.
      memory.forceResize(byteCount);
    } else {
      memory.release();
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
            memory.release();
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

  private void abortRequest(HttpServerRequest request, Http2Error error) {
    if (request.version() == HttpVersion.HTTP_2) {
      request.response().reset(error.code());
    } else {
      connections.closeConnection(request.connection());
    }
  }

  private static HttpServerResponse prepareHead(
      HttpServerRequest request, int statusCode, CharSequence contentType) {
    return request
        .response()
        .setStatusCode(statusCode)
        .putHeader(HttpHeaders.CONTENT_TYPE, contentType)
        .putHeader(HttpHeaders.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
        .putHeader(CONTENT_TYPE_OPTIONS, NO_SNIFF);
  }
}
