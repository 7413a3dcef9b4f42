package dev.baton.harness.provider;

import dev.baton.harness.record.Component;
import dev.baton.harness.record.Event;
import dev.baton.harness.record.EventWriter;
import dev.baton.harness.record.LagMonitor;
import dev.baton.harness.system.EventLoops;
import io.vertx.core.DeploymentOptions;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.http.Http2Settings;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.net.PemKeyCertOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs all simulated providers and the endpoint that {@link ProviderControl} calls. */
public final class ProviderProcess implements AutoCloseable {
  private static final int EVENT_LOOP_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 6);
  private static final int CONNECTION_WINDOW_BYTES = 4 << 20;

  private final ProviderProcessConfig config;
  private final Vertx vertx = EventLoops.createVertx(EVENT_LOOP_COUNT);
  private final List<SimulatedProvider> providers;
  private final @Nullable EventWriter writer;
  private final int[] providerPorts;
  private int controlPort;

  private ProviderProcess(ProviderProcessConfig config) {
    this.config = config;
    this.providers = config.providers().stream().map(SimulatedProvider::new).toList();
    this.providerPorts = new int[providers.size()];
    Path directory = config.recordDirectory();
    this.writer = directory == null ? null : new EventWriter(directory, Component.PROVIDERS);
  }

  /** Takes the path of a {@link ProviderProcessConfig} file, and runs until it is terminated. */
  public static void main(String[] arguments) throws IOException {
    ProviderProcess process = start(ProviderProcessConfig.readFrom(Path.of(arguments[0])));
    Runtime.getRuntime().addShutdownHook(new Thread(process::close));
  }

  /** Starts the providers in this JVM and returns when they listen. */
  public static ProviderProcess start(ProviderProcessConfig config) {
    var process = new ProviderProcess(config);
    try {
      process.startServers();
    } catch (Exception e) { // Vert.x rethrows checked exceptions, such as BindException.
      process.close();
      throw new IllegalStateException("Cannot start the providers on ports=" + config.ports(), e);
    }
    return process;
  }

  public int getProviderPort(int providerIndex) {
    return providerPorts[providerIndex];
  }

  public int getControlPort() {
    return controlPort;
  }

  @Override
  public void close() {
    try (writer) {
      vertx.close().await();
    }
  }

  private void startServers() {
    var random = new SplittableRandom(config.seed());
    var options = new DeploymentOptions().setInstances(EVENT_LOOP_COUNT);
    vertx
        .deployVerticle(
            () -> {
              SplittableRandom eventLoopRandom = random.split();
              return _ -> listenOnEventLoop(eventLoopRandom);
            },
            options)
        .await();
    HttpServer controlServer =
        vertx.createHttpServer().requestHandler(new ControlEndpoint(providers));
    controlPort = controlServer.listen(config.controlPort(), config.host()).await().actualPort();
  }

  private Future<?> listenOnEventLoop(SplittableRandom random) {
    Consumer<Event> recorder = writer == null ? _ -> {} : writer;
    if (writer != null) {
      var lagMonitor = new LagMonitor(Component.PROVIDERS, writer);
      vertx.setPeriodic(LagMonitor.INTERVAL.toMillis(), _ -> lagMonitor.run());
    }
    List<Future<HttpServer>> servers = new ArrayList<>();
    for (SimulatedProvider provider : providers) {
      int index = servers.size();
      // Vert.x binds all servers that name the same negative port to one free port.
      int port = config.ports().get(index) == 0 ? -1 - index : config.ports().get(index);
      var endpoint = new ProviderEndpoint(vertx, provider, index, recorder, random);
      servers.add(
          vertx
              .createHttpServer(createServerOptions(provider))
              // Faults break connections, and the affected calls are recorded.
              .connectionHandler(connection -> connection.exceptionHandler(_ -> {}))
              .requestHandler(endpoint)
              .listen(port, config.host())
              .onSuccess(server -> providerPorts[index] = server.actualPort()));
    }
    return Future.all(servers);
  }

  private HttpServerOptions createServerOptions(SimulatedProvider provider) {
    int maxStreamCount = provider.getSettings().maxStreamsPerConnection();
    var options =
        new HttpServerOptions()
            .setInitialSettings(new Http2Settings().setMaxConcurrentStreams(maxStreamCount))
            .setHttp2ConnectionWindowSize(CONNECTION_WINDOW_BYTES)
            .setHttp2RstFloodMaxRstFramePerWindow(Integer.MAX_VALUE);
    Path directory = config.certificateDirectory();
    if (directory != null) {
      options
          .setSsl(true)
          .setUseAlpn(true)
          .setKeyCertOptions(
              new PemKeyCertOptions()
                  .setCertPath(directory.resolve("node.crt").toString())
                  .setKeyPath(directory.resolve("node.key").toString()));
    }
    return options;
  }
}
