package dev.baton.harness.provider;

import dev.baton.harness.provider.SimulatedProvider.KeyState;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.json.JsonObject;

/** The reply formats of the providers and of their control endpoint. */
final class JsonReplies {
  private JsonReplies() {}

  static void sendJson(HttpServerResponse response, int statusCode, Buffer body) {
    response
        .setStatusCode(statusCode)
        .putHeader(HttpHeaders.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
        .end(body);
  }

  static void sendError(HttpServerResponse response, int statusCode, String message) {
    sendJson(response, statusCode, JsonObject.of("error", message).toBuffer());
  }

  static void sendKeyState(
      HttpServerResponse response, SimulatedProvider provider, KeyState state) {
    switch (state.answer()) {
      case COMPLETED -> {
        Buffer body =
            Buffer.buffer("{\"state\":\"completed\",\"status_code\":" + state.statusCode())
                .appendString(",\"body\":")
                .appendBytes(provider.createReplyBody(state.receipt()))
                .appendString("}");
        sendJson(response, 200, body);
      }
      case IN_PROGRESS -> sendJson(response, 200, Buffer.buffer("{\"state\":\"in_progress\"}"));
      case NOT_FOUND -> sendJson(response, 404, Buffer.buffer("{\"state\":\"not_found\"}"));
      case OVER_CAP -> sendError(response, 429, "The status-query cap is exceeded");
      case UNAVAILABLE -> sendError(response, 503, "The provider is unavailable");
    }
  }
}
