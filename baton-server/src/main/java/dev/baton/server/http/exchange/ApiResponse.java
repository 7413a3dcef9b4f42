package dev.baton.server.http.exchange;

import static io.netty.handler.codec.http.HttpHeaderValues.APPLICATION_JSON;

import dev.baton.server.http.document.JsonOutput;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import java.util.function.Function;

/** The successful reply of an endpoint. */
public sealed interface ApiResponse {
  /** A reply whose body is known. */
  record Complete(int statusCode, CharSequence contentType, Buffer body) implements ApiResponse {}

  /**
   * A reply that ends when the future that {@code producer} returns is complete. Its status is 204
   * if it has no chunk, which tells an EventSource not to reconnect, and otherwise 200.
   *
   * @param isOpenEnded whether the client resumes the reply wherever it ends. A failure resets any
   *     other reply, so that the client does not take a part for the whole.
   */
  record Streamed(
      String contentType, boolean isOpenEnded, Function<ChunkSink, Future<Void>> producer)
      implements ApiResponse {}

  /** Receives the body of a streamed reply. */
  @FunctionalInterface
  interface ChunkSink {
    /** Succeeds once {@code chunk} is written. Fails if the client is gone or has lost access. */
    Future<Void> writeChunk(Buffer chunk);
  }

  static Complete createJson(int statusCode, JsonOutput.Content fields) {
    return new Complete(statusCode, APPLICATION_JSON, JsonOutput.renderObject(fields));
  }
}
