package dev.baton.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import dev.baton.sdk.BatonWorker;
import dev.baton.sdk.ClusterEndpoint;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import org.junit.jupiter.api.Test;

class WorkerMetricsServerTest {
  private static final String HOST = "127.0.0.1";

  @Test
  void servesTheMetricsOfAWorkerWithoutASession() throws IOException, InterruptedException {
    try (var server = new WorkerMetricsServer(HostAndPort.fromParts(HOST, 0));
        var client = HttpClient.newHttpClient()) {
      String url = "http://" + HOST + ":" + server.getPort();
      // The metrics server refuses the worker's sessions with 404.
      try (BatonWorker worker = WorkerCommand.startWorker(ClusterEndpoint.of(url), "a")) {
        server.registerMetrics(worker.getMetrics());

        String text =
            client
                .send(
                    HttpRequest.newBuilder(URI.create(url + "/metrics")).build(),
                    HttpResponse.BodyHandlers.ofString())
                .body();

        assertThat(text)
            .contains(
                "# TYPE baton_worker_connections gauge",
                "baton_worker_connections 0.0",
                "# TYPE baton_worker_load_seconds_total counter",
                "jvm_memory_used_bytes");
      }
    }
  }

  @Test
  void namesAnAddressThatIsInUse() throws IOException {
    try (var socket = new ServerSocket(0, 1, InetAddresses.forString(HOST))) {
      var address = HostAndPort.fromParts(HOST, socket.getLocalPort());

      assertThatIOException()
          .isThrownBy(() -> new WorkerMetricsServer(address))
          .withMessageContaining("--metrics-address=" + address);
    }
  }
}
