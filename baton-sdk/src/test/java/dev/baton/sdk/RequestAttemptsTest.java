package dev.baton.sdk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.sdk.failover.FailoverPolicy;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class RequestAttemptsTest extends ServerFixture {
  @Test
  void replacesAnAttemptWhoseReplyBodyHasStalled() throws InterruptedException {
    var requestCount = new AtomicInteger();
    String url =
        startServer(
            request -> {
              if (requestCount.incrementAndGet() == 1) {
                request.response().setChunked(true).write("{");
              } else {
                request.response().end("{}");
              }
            });
    var endpoint = ClusterEndpoint.of(url);
    var policy = new FailoverPolicy(1, System.nanoTime());
    Duration stallTimeout = Duration.ofMillis(200);

    try (var client = endpoint.createHttpClientBuilder().build();
        var attempts =
            new RequestAttempts(client, endpoint, HttpRequest.newBuilder(), "/", stallTimeout)) {
      assertThat(attempts.awaitDefiniteReply(policy, 0, Duration.ofMinutes(1)))
          .extracting(HttpResponse::body)
          .isEqualTo("{}".getBytes(UTF_8));
    }
  }
}
