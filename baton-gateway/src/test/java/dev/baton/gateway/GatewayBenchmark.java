package dev.baton.gateway;

import static dev.baton.gateway.GatewayFixture.VALID_PERMIT;
import static dev.baton.gateway.GatewayFixture.createPost;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Maps;
import dev.baton.core.port.ProviderCall;
import dev.baton.protocol.ProviderRequest;
import io.vertx.core.Vertx;
import java.lang.management.ManagementFactory;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;

/**
 * Prints the CPU time of each gateway thread for each call, with 1 KB bodies, log-normal latency
 * and one provider that has 80% of the calls. The arguments are http_version, the calls per second
 * and the mean latency in milliseconds.
 */
final class GatewayBenchmark {
  private static final int ROUND_SECONDS = 5;
  private static final int ROUND_COUNT = 6;
  private static final int LOG_ENTRY_INTERVAL_MILLIS = 8;

  private GatewayBenchmark() {}

  static void main(String[] arguments) throws InterruptedException {
    int callsPerSecond = Integer.parseInt(arguments[1]);
    int latencyMillis = Integer.parseInt(arguments[2]);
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
                            (long) (latencyMillis * Math.exp(random.nextGaussian(-0.32, 0.8))),
                            1,
                            20_000),
                        _ -> request.response().end(body)))
            .listen(0, "127.0.0.1")
            .await()
            .actualPort();
    try (var fixture = new GatewayFixture()) {
      var config =
          GatewayFixture.parseConfig(
              "{base_url: 'http://127.0.0.1:%d', http_version: '%s'}"
                  .formatted(port, arguments[0]));
      fixture.gateway.reloadProviders(Map.of("airline", config, "hotel", config));
      for (int round = 0; round < ROUND_COUNT; round++) {
        long startedAtNanos = System.nanoTime();
        Map<String, Long> initialCpuNanos = getGatewayCpuNanos();
        int callCount = callsPerSecond * ROUND_SECONDS;
        for (int index = 0; index < callCount; index++) {
          while (System.nanoTime() - startedAtNanos < SECONDS.toNanos(index) / callsPerSecond) {
            Thread.sleep(LOG_ENTRY_INTERVAL_MILLIS);
          }
          ProviderRequest request =
              createPost("/holds", body).setProvider(index % 5 == 0 ? "hotel" : "airline").build();
          var _ =
              fixture.startCall(
                  new ProviderCall(request, Long.toUnsignedString(random.nextLong()), 1, ""),
                  VALID_PERMIT);
        }
        System.out.printf(
            "%.0f calls/s, us/call %s, %s%n",
            callCount * 1e9 / (System.nanoTime() - startedAtNanos),
            Maps.transformEntries(
                getGatewayCpuNanos(),
                (name, nanos) ->
                    "%.1f"
                        .formatted(
                            (nanos - initialCpuNanos.getOrDefault(name, 0L)) / 1e3 / callCount)),
            fixture.gateway.getProviderStatuses().getFirst());
      }
    } finally {
      vertx.close().await();
    }
  }

  private static Map<String, Long> getGatewayCpuNanos() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith("baton-gateway"))
        .collect(
            Collectors.toMap(
                Thread::getName,
                thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId())));
  }
}
