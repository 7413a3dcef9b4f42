package dev.baton.benchmarks.features;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import dev.baton.harness.system.ResourceScope;
import io.vertx.core.Vertx;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * A running cluster with its provider and clients.
 *
 * @param http prepares and checks the measurements of every interface
 */
record Environment(
    LocalCluster cluster,
    ProviderServer provider,
    HttpInterface http,
    List<UserInterface> interfaces,
    Timings timings) {
  static Environment startEnvironment(
      Path launcher, List<UserInterface.Kind> interfaceKinds, ResourceScope resources)
      throws Exception {
    Vertx vertx = Vertx.vertx();
    resources.register(() -> vertx.close().await());
    var provider = new ProviderServer(vertx);
    var cluster = resources.register(new LocalCluster(launcher, provider.formatConfig()));
    var http = new HttpInterface(vertx, cluster);
    var timings = new Timings(cluster::readCpuTime);
    timings.measureOnce(
        "First start of three servers, until ready",
        "process",
        "empty",
        () -> {
          cluster.startProcesses();
          http.waitUntilReady();
        });
    http.waitForWorker();
    timings.flushTable();

    List<UserInterface> interfaces = new ArrayList<>();
    for (UserInterface.Kind kind : interfaceKinds) {
      interfaces.add(
          switch (kind) {
            case HTTP -> http;
            case SDK -> resources.register(new SdkInterface(cluster));
            case CLI -> new CliInterface(cluster);
            case CONSOLE ->
                new ConsoleInterface(
                    resources.register(new Browser(cluster.getDirectory())), cluster);
          });
    }
    return new Environment(cluster, provider, http, interfaces, timings);
  }

  /** Returns the selected interfaces that offer listings and bulk resolution. */
  List<UserInterface.Operator> listOperatorInterfaces() {
    return ImmutableList.copyOf(Iterables.filter(interfaces, UserInterface.Operator.class));
  }
}
