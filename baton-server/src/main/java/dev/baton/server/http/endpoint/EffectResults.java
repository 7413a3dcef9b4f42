package dev.baton.server.http.endpoint;

import dev.baton.server.http.document.JsonOutput;
import dev.baton.server.http.exchange.ApiException;
import dev.baton.server.http.exchange.ApiResponse;
import dev.baton.server.http.exchange.ErrorCode;
import io.vertx.core.Future;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** The reply to a request for many effects, each of which succeeds or fails by itself. */
final class EffectResults {
  /** Writes the fields of an effect whose action has succeeded. */
  interface ResultWriter<T> {
    void writeResult(JsonOutput json, String effectKey, T result) throws IOException;
  }

  private EffectResults() {}

  static <T> Future<ApiResponse> runForEach(
      List<String> effectKeys, Function<String, Future<T>> action, ResultWriter<T> writer) {
    Map<String, Future<T>> results = new LinkedHashMap<>();
    effectKeys.forEach(key -> results.computeIfAbsent(key, action));
    return Future.join(List.copyOf(results.values()))
        // A client tries another server only if the whole request is refused.
        .recover(
            failure ->
                results.values().stream().allMatch(ShardClient::lacksQuorum)
                    ? Future.failedFuture(failure)
                    : Future.succeededFuture())
        .map(
            _ ->
                ApiResponse.createJson(
                    200,
                    json ->
                        json.writeObjects(
                            "results",
                            results.entrySet(),
                            (output, entry) ->
                                writeEntry(output, entry.getKey(), entry.getValue(), writer))));
  }

  static void writeRefusal(JsonOutput json, ApiException refusal) throws IOException {
    json.writeStringField("code", refusal.getCode().name());
    json.writeStringField("detail", refusal.getMessage());
  }

  private static <T> void writeEntry(
      JsonOutput json, String effectKey, Future<T> result, ResultWriter<T> writer)
      throws IOException {
    if (result.succeeded()) {
      writer.writeResult(json, effectKey, result.result());
    } else if (result.cause() instanceof ApiException refusal) {
      json.writeStringField("effect_key", effectKey);
      if (refusal.getCode() == ErrorCode.COMMIT_UNKNOWN) {
        json.writeNullField("saved");
      } else {
        json.writeBooleanField("saved", false);
      }
      writeRefusal(json, refusal);
    } else {
      throw new IllegalStateException("Cannot change effectKey=" + effectKey, result.cause());
    }
  }
}
