package dev.baton.benchmarks.restate.service;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.restate.sdk.endpoint.Endpoint;
import dev.restate.sdk.http.vertx.RestateHttpServer;
import io.vertx.core.AbstractVerticle;
import io.vertx.core.DeploymentOptions;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import java.io.IOException;
import java.util.Map;

/** Serves the workflow. The arguments are the port, the region index and the providers as JSON. */
public final class ServiceMain extends AbstractVerticle {
  // The server and the handlers' virtual threads share the region's cores with the event loops.
  private static final int EVENT_LOOP_COUNT =
      Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 3);

  private final int port;
  private final String regionIndex;
  private final Map<String, ProviderClient.Provider> providers;

  private ServiceMain(
      int port, String regionIndex, Map<String, ProviderClient.Provider> providers) {
    this.port = port;
    this.regionIndex = regionIndex;
    this.providers = providers;
  }

  public static void main(String[] arguments) throws IOException {
    int port = Integer.parseInt(arguments[0]);
    Map<String, ProviderClient.Provider> providers =
        new ObjectMapper().readValue(arguments[2], new TypeReference<>() {});
    Vertx.vertx(new VertxOptions().setEventLoopPoolSize(EVENT_LOOP_COUNT))
        .deployVerticle(
            () -> new ServiceMain(port, arguments[1], providers),
            new DeploymentOptions().setInstances(EVENT_LOOP_COUNT))
        .onFailure(
            failure -> {
              System.err.println("Cannot listen on port=" + port + ": " + failure);
              System.exit(1);
            });
  }

  /** An invocation's stream and its provider calls use the same event loop. */
  @Override
  public void start(Promise<Void> started) {
    var workflow = new PlanWorkflow(new ProviderClient(context, regionIndex, providers));
    // Creating an endpoint uses the SDK's JSON schema generator, which is not thread-safe.
    synchronized (ServiceMain.class) {
      RestateHttpServer.fromEndpoint(vertx, Endpoint.bind(workflow.createDefinition()))
          .listen(port, "127.0.0.1")
          .<Void>mapEmpty()
          .onComplete(started);
    }
  }
}
