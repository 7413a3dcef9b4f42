package dev.baton.sdk;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class RequestAttemptsTest extends ServerFixture {
  @Test
  void replacesAnAttemptWhoseReplyBodyHasStalled() throws InterruptedException {
    var requestCount = new AtomicInteger();
    URI url =
        URI.create(
            startServer(
                request -> {
                  if (requestCount.incrementAndGet() == 1) {
                    request.response().setChunked(true).write("{");
                  } else {
                    request.response().end("{}");
                  }
                }));
    RequestAttempts.DefiniteReply reply = null;

    try (var client = ClusterEndpoint.of(url.toString()).createHttpClientBuilder().build();
        var attempts = new RequestAttempts(client, /* stallTimeout= */ Duration.ofMillis(200))) {
      while (reply == null) {
        attempts.startAttemptUnlessOpen(url, HttpRequest.newBuilder(url).build());
        reply = attempts.awaitReply(Duration.ofMillis(50), url);
      }
    }

    assertThat(reply.response().body()).asString().isEqualTo("{}");
  }
}
