package dev.baton.gateway;

import static dev.baton.gateway.GatewayFixture.VALID_PERMIT;
import static dev.baton.gateway.GatewayFixture.createPost;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Maps;
import dev.baton.core.port.ProviderCall;
import dev.baton.protocol.ProviderRequest;
import io.vertx.core.Vertx;
import java.lang.management.ManagementFactory;
import java.util.Random;

/**
 * Prints the CPU time of the gateway's threads for each call, with four providers, 1 KB bodies and
 * log-normal latency of mean 1 s. The arguments are http_version and the calls per second.
 */
final class GatewayBenchmark {
  private static final int ROUND_SECONDS = 5;
  private static final int ROUND_COUNT = 6;
  private static final int LOG_ENTRY_INTERVAL_MILLIS = 8;
  private static final ImmutableList<String> PROVIDERS =
      ImmutableList.of("airline", "hotel", "card", "email");

  private GatewayBenchmark() {}

  static void main(String[] arguments) throws InterruptedException {
    int callsPerSecond = Integer.parseInt(arguments[1]);
    String body = "\"" + "x".repeat(1_000) + "\"";
    var random = new Random(1);
    Vertx vertx = Vertx.vertx();
    int port =
        vertx
            .createHttpServer()
            .requestHandler(
                request ->
                    vertx.setTimer(
                        Math.clamp(
                            (long) (1_000 * Math.exp(random.nextGaussian(-0.32, 0.8))), 1, 20_000),
                        _ -> request.response().end(body)))
            .listen(0, "127.0.0.1")
            .await()
            .actualPort();
    try (var fixture = new GatewayFixture()) {
      var config =
          GatewayFixture.parseConfig(
              "{base_url: 'http://127.0.0.1:%d', http_version: '%s'}"
                  .formatted(port, arguments[0]));
      fixture.gateway.reloadProviders(Maps.toMap(PROVIDERS, _ -> config));
      for (int round = 0; round < ROUND_COUNT; round++) {
        long startedAtNanos = System.nanoTime();
        long initialCpuNanos = getGatewayCpuNanos();
        int callCount = callsPerSecond * ROUND_SECONDS;
        for (int index = 0; index < callCount; index++) {
          while (System.nanoTime() - startedAtNanos < SECONDS.toNanos(index) / callsPerSecond) {
            Thread.sleep(LOG_ENTRY_INTERVAL_MILLIS);
          }
          ProviderRequest request =
              createPost("/holds", body)
                  .setProvider(PROVIDERS.get(index % PROVIDERS.size()))
                  .build();
          var _ =
              fixture.startCall(
                  new ProviderCall(request, Long.toUnsignedString(random.nextLong()), 1, ""),
                  VALID_PERMIT);
        }
        System.out.printf(
            "%.0f calls/s, %.1f us/call, %s%n",
            callCount * 1e9 / (System.nanoTime() - startedAtNanos),
            (getGatewayCpuNanos() - initialCpuNanos) / 1e3 / callCount,
            fixture.gateway.getProviderStatuses().getFirst());
      }
    } finally {
      vertx.close().await();
    }
  }

  private static long getGatewayCpuNanos() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith("baton-gateway"))
        .mapToLong(
            thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
        .sum();
  }
}
