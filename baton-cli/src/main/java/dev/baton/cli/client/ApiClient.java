package dev.baton.cli.client;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.protocol.json.JsonCodec;
import dev.baton.sdk.FailoverHttpClient;
import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.InputStreamReader;
import java.net.HttpURLConnection;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Optional;

/** JSON requests to whichever server answers. */
final class ApiClient implements AutoCloseable {
  private static final int PAGE_SIZE = 2_000;
  private static final String EVENT_DATA_PREFIX = "data: ";

  private final FailoverHttpClient transport;

  ApiClient(FailoverHttpClient transport) {
    this.transport = transport;
  }

  static ObjectNode createObject() {
    return JsonNodeFactory.instance.objectNode();
  }

  JsonNode getJson(ApiPath path) throws InterruptedException {
    return parseJson(getBytes(path));
  }

  /** Returns once the task at {@code path} is neither running nor compensating. */
  void awaitStop(ApiPath path) throws InterruptedException {
    transport.awaitStop(path.encoded(), ChronoUnit.FOREVER.getDuration());
  }

  /** Returns the task's answer, or the state {@code pending} after {@code timeout}. */
  JsonNode sendUpdate(ApiPath path, JsonNode value, Duration timeout) throws InterruptedException {
    return parseJson(
        transport.sendUpdate(path.encoded(), JsonCodec.ENVELOPE.writeValue(value), timeout).body());
  }

  byte[] getBytes(ApiPath path) throws InterruptedException {
    return sendGet(path).body();
  }

  JsonNode sendJson(String method, ApiPath path, JsonNode body) throws InterruptedException {
    return parseJson(
        transport.sendRequest(method, path.encoded(), JsonCodec.ENVELOPE.writeValue(body)).body());
  }

  /**
   * Returns the events saved so far, or nothing if the task has finished and has no more. Each is
   * parsed during the iteration, because the trees of a large history would fill the heap.
   */
  Optional<Iterable<JsonNode>> getEvents(ApiPath path) throws InterruptedException {
    HttpResponse<byte[]> response = sendGet(path.withQuery("follow", false));
    if (response.statusCode() == HttpURLConnection.HTTP_NO_CONTENT) {
      return Optional.empty();
    }
    return Optional.of(
        () ->
            new BufferedReader(
                    new InputStreamReader(new ByteArrayInputStream(response.body()), UTF_8))
                .lines()
                .filter(line -> line.startsWith(EVENT_DATA_PREFIX))
                .map(line -> parseJson(line.substring(EVENT_DATA_PREFIX.length()).getBytes(UTF_8)))
                .iterator());
  }

  /** Joins the pages of a listing, up to {@code limit} items, into one of the same form. */
  JsonNode getListing(ApiPath path, String fieldName, int limit) throws InterruptedException {
    checkArgument(limit > 0, "--limit=%s must be positive", limit);
    ObjectNode listing = createObject();
    ArrayNode items = listing.putArray(fieldName);
    ArrayNode unreachableShards = listing.putArray("unreachable_shards");
    String pageToken = null;
    do {
      int pageSize = Math.min(PAGE_SIZE, limit - items.size());
      JsonNode page =
          getJson(path.withQuery("page_size", pageSize).withQuery("page_token", pageToken));
      page.path(fieldName).forEach(items::add);
      page.path("unreachable_shards").forEach(unreachableShards::add);
      pageToken = page.path("next_page_token").textValue();
    } while (pageToken != null && items.size() < limit);
    return listing
        .put("incomplete", !unreachableShards.isEmpty())
        .put("next_page_token", pageToken);
  }

  @Override
  public void close() {
    transport.close();
  }

  private HttpResponse<byte[]> sendGet(ApiPath path) throws InterruptedException {
    return transport.sendRequest("GET", path.encoded(), ByteString.EMPTY);
  }

  private static JsonNode parseJson(byte[] json) {
    return JsonCodec.ENVELOPE.readTree(UnsafeByteOperations.unsafeWrap(json));
  }
}
