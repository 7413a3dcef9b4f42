package dev.baton.harness.provider;

import static com.google.common.base.Preconditions.checkState;
import static com.google.common.net.UrlEscapers.urlFormParameterEscaper;

import dev.baton.harness.record.Event.QueryAnswer;
import dev.baton.harness.system.Polling;
import io.vertx.core.json.JsonObject;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The client of a {@link ProviderProcess}'s control endpoint. */
public final class ProviderControl implements AutoCloseable {
  static final String READY_PATH = "/ready";
  static final String CLOCK_PATH = "/clock";
  static final String CONDITION_PATH = "/condition";
  static final String INQUIRY_PATH = "/inquiry";

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration READY_POLL_INTERVAL = Duration.ofMillis(100);

  /** A provider's final word on a key. A completed call has a status code and a body. */
  public record InquiryResult(QueryAnswer answer, int statusCode, @Nullable JsonObject body) {}

  private final URI baseUri;
  private final HttpClient client =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .build();

  public ProviderControl(String host, int controlPort) {
    this.baseUri = URI.create("http://" + host + ":" + controlPort);
  }

  /** Returns when all providers listen. */
  public void awaitReady(Duration timeout) throws InterruptedException {
    Polling.Condition isReady =
        () -> sendRequest(READY_PATH).handle((_, failure) -> failure == null).join();
    checkState(
        Polling.waitUntil(READY_POLL_INTERVAL, System.nanoTime() + timeout.toNanos(), isReady),
        "The providers at %s are not ready after timeout=%s",
        baseUri,
        timeout);
  }

  /** Reads the process's monotonic clock, which counts from the Unix epoch. */
  public long readClockNanos() {
    return Long.parseLong(sendRequest(CLOCK_PATH).join().body());
  }

  public void setCondition(String provider, ProviderCondition condition) {
    var response =
        sendRequest(formatTarget(CONDITION_PATH, provider, "condition", condition.name())).join();
    checkState(response.statusCode() == 200, "Cannot set the condition: %s", response.body());
  }

  /** Asks about a key as an operator would. After "not found" the provider never applies it. */
  public CompletableFuture<InquiryResult> sendInquiry(String provider, String effectKey) {
    return sendRequest(formatTarget(INQUIRY_PATH, provider, "key", effectKey))
        .thenApply(response -> new JsonObject(response.body()))
        .thenApply(
            reply ->
                new InquiryResult(
                    QueryAnswer.valueOf(reply.getString("state").toUpperCase(Locale.ROOT)),
                    reply.getInteger("status_code", 0),
                    reply.getJsonObject("body")));
  }

  @Override
  public void close() {
    client.shutdownNow();
  }

  private static String formatTarget(String path, String provider, String parameter, String value) {
    var escaper = urlFormParameterEscaper();
    return "%s?provider=%s&%s=%s"
        .formatted(path, escaper.escape(provider), parameter, escaper.escape(value));
  }

  private CompletableFuture<HttpResponse<String>> sendRequest(String target) {
    HttpRequest request =
        HttpRequest.newBuilder(baseUri.resolve(target))
            .timeout(REQUEST_TIMEOUT)
            .POST(HttpRequest.BodyPublishers.noBody())
            .build();
    return client.sendAsync(request, HttpResponse.BodyHandlers.ofString());
  }
}
