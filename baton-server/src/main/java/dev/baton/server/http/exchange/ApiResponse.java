package dev.baton.server.http.exchange;

import dev.baton.server.http.document.JsonOutput;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import java.util.function.Function;

/** The successful reply of an endpoint. */
public sealed interface ApiResponse {
  /** A reply whose body is known. */
  record Complete(int statusCode, String contentType, Buffer body) implements ApiResponse {}

  /** A 200 reply that ends when the future that {@code producer} returns is complete. */
  record Streamed(String contentType, Function<ChunkSink, Future<Void>> producer)
      implements ApiResponse {}

  /** Receives the body of a streamed reply. */
  @FunctionalInterface
  interface ChunkSink {
    /** Succeeds once {@code chunk} is written. Fails if the client is gone or has lost access. */
    Future<Void> writeChunk(Buffer chunk);
  }

  static Complete createJson(int statusCode, JsonOutput.Content fields) {
    return new Complete(statusCode, "application/json", JsonOutput.renderObject(fields));
  }
}
