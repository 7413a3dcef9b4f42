package dev.baton.benchmarks.features;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import dev.baton.harness.system.LoopbackPorts;
import dev.baton.harness.system.ManagedProcess;
import io.vertx.core.json.JsonObject;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * Headless Chromium, which runs the functions of {@code console-actions.js}. It sends its four
 * WebDriver commands itself, so that the benchmark needs no JAR beyond Baton's own.
 */
final class Browser implements AutoCloseable {
  private static final List<String> CHROMIUM_ARGUMENTS =
      List.of(
          "--headless",
          "--no-sandbox",
          "--disable-gpu",
          "--disable-dev-shm-usage",
          "--disable-background-networking",
          "--disable-component-update",
          "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");

  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final String functions =
      Resources.toString(Resources.getResource("console-actions.js"), UTF_8);
  private final ManagedProcess driver;
  private final String sessionUrl;

  Browser(Path logDirectory) throws Exception {
    int port = LoopbackPorts.findFreeRange(1);
    driver =
        new ManagedProcess(
            "chromedriver", List.of("chromedriver", "--port=" + port), Map.of(), logDirectory);
    driver.start();
    Concurrency.waitUntil(
        "chromedriver listens",
        () -> Files.readString(driver.getLogFile()).contains("started successfully"));
    var capabilities =
        Map.of(
            "acceptInsecureCerts", true,
            "timeouts", Map.of("script", Concurrency.TIMEOUT.toMillis()),
            "goog:chromeOptions", Map.of("args", CHROMIUM_ARGUMENTS));
    String url = "http://127.0.0.1:" + port + "/session";
    JsonObject reply =
        sendCommand(
            "POST", url, JsonObject.of("capabilities", Map.of("alwaysMatch", capabilities)));
    sessionUrl = url + "/" + reply.getJsonObject("value").getString("sessionId");
  }

  void openPage(String url) throws Exception {
    sendCommand("POST", sessionUrl + "/url", JsonObject.of("url", url));
  }

  /** Waits for the promise that the function returns. */
  void callFunction(String name, Object... arguments) throws Exception {
    String script = functions + "return " + name + "(...arguments);";
    sendCommand(
        "POST",
        sessionUrl + "/execute/sync",
        JsonObject.of("script", script, "args", List.of(arguments)));
  }

  @Override
  public void close() throws IOException, InterruptedException {
    try {
      sendCommand("DELETE", sessionUrl, JsonObject.of());
    } finally {
      ManagedProcess.killAll(List.of(driver));
    }
  }

  private JsonObject sendCommand(String method, String url, JsonObject body)
      throws IOException, InterruptedException {
    var request =
        HttpRequest.newBuilder(URI.create(url))
            .method(method, HttpRequest.BodyPublishers.ofString(body.encode()));
    HttpResponse<String> response =
        client.send(request.build(), HttpResponse.BodyHandlers.ofString());
    checkState(response.statusCode() == 200, "%s failed: %s", url, response.body());
    return new JsonObject(response.body());
  }
}
