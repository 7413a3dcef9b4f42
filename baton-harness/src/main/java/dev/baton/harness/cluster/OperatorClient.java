package dev.baton.harness.cluster;

import dev.baton.harness.network.HostId;
import dev.baton.sdk.ClusterEndpoint;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;

/** Sends the harness's health, metrics and membership requests to one chosen server. */
final class OperatorClient {
  private final ClusterLayout layout;
  private final ClusterEndpoint endpoint;
  private final HttpClient httpClient;

  OperatorClient(ClusterLayout layout, ClusterEndpoint endpoint) {
    this.layout = layout;
    this.endpoint = endpoint;
    httpClient = endpoint.createHttpClientBuilder().build();
  }

  HttpResponse<String> sendRequest(
      HostId host, String method, String path, String body, Duration timeout)
      throws IOException, InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(layout.getServerUrl(host).resolve(path))
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .timeout(timeout);
    endpoint.getHeaders().forEach(request::header);
    return httpClient.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }
}
