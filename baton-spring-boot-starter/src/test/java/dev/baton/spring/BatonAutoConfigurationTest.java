package dev.baton.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import dev.baton.harness.system.LoopbackPorts;
import dev.baton.sdk.BatonClient;
import dev.baton.sdk.TaskContext;
import dev.baton.sdk.TaskDefinition;
import dev.baton.server.BatonServer;
import dev.baton.server.ServerOptions;
import dev.baton.server.config.ClusterConfig;
import dev.baton.server.config.ConfigLoader;
import dev.baton.server.config.NodeConfig;
import dev.baton.server.security.ClusterInitializer;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.boot.autoconfigure.AutoConfigurations;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.health.contributor.HealthIndicator;
import org.springframework.boot.health.contributor.Status;
import org.springframework.boot.test.context.FilteredClassLoader;
import org.springframework.boot.test.context.runner.ApplicationContextRunner;
import org.springframework.context.ApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;

class BatonAutoConfigurationTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final ApplicationContextRunner runner =
      new ApplicationContextRunner().withUserConfiguration(Application.class);

  @Configuration(proxyBeanMethods = false)
  @EnableAutoConfiguration
  static class Application {}

  record Trip(String destination) {}

  @BatonTask(type = "book-trip", version = 2)
  static class BookTrip implements TaskDefinition<Trip, String> {
    @Override
    public String run(TaskContext context, Trip trip) {
      return context.runLocalStep("save", String.class, () -> "booked " + trip.destination());
    }
  }

  @Configuration(proxyBeanMethods = false)
  static class LambdaTasks {
    @Bean
    @BatonTask(type = "quote")
    TaskDefinition<Trip, Integer> quoteTrip() {
      return (_, trip) -> trip.destination().length();
    }
  }

  @BatonTask(type = "legs")
  static class GenericInputTask implements TaskDefinition<List<Trip>, Integer> {
    @Override
    public Integer run(TaskContext context, List<Trip> trips) {
      return trips.size();
    }
  }

  @BatonTask(type = "service")
  static class PlainService {}

  /** Wraps a task as a transactional or traced bean is wrapped. */
  static class ProxyCreator implements BeanPostProcessor {
    @Override
    public Object postProcessAfterInitialization(Object bean, String beanName) {
      if (!(bean instanceof BookTrip)) {
        return bean;
      }
      var factory = new ProxyFactory(bean);
      factory.setProxyTargetClass(true);
      return factory.getProxy();
    }
  }

  @Test
  void runsTaskBeansOnASecureClusterWithHealthAndMetrics(@TempDir Path directory) throws Exception {
    ClusterConfig config = initializeCluster(directory);
    try (Closer servers = Closer.create()) {
      runner
          .withUserConfiguration(ProxyCreator.class, BookTrip.class, LambdaTasks.class)
          .withBean(SimpleMeterRegistry.class)
          .withPropertyValues(
              "baton.servers=https://" + config.getNode("a1").address(),
              "baton.ca-file=" + config.security().tls().caFile(),
              "baton.client.token=" + ClusterInitializer.readToken(directory, "client"),
              "baton.client.retry-timeout=60s",
              "baton.worker.token=" + ClusterInitializer.readToken(directory, "worker"),
              "baton.worker.region=a",
              "baton.worker.cache-limit=64MB")
          .run(
              context -> {
                assertThat(getHealth(context)).isEqualTo(Status.DOWN);
                startServers(config, directory, servers);
                await().atMost(TIMEOUT).until(() -> getHealth(context).equals(Status.UP));

                BatonClient client = context.getBean(BatonClient.class);
                client.startTask("trip", "book-trip", new Trip("Oslo"));
                assertThat(client.awaitResult("trip", String.class, TIMEOUT))
                    .isEqualTo("booked Oslo");
                assertThat(countLocalAttempts(context)).isPositive();

                context.stop();
                assertThat(getHealth(context)).isEqualTo(Status.DOWN);
                context.start();
                assertThat(countLocalAttempts(context)).isZero();
                client.startTask("quote", "quote", new Trip("Oslo"));
                assertThat(client.awaitResult("quote", Integer.class, TIMEOUT)).isEqualTo(4);
              });
    }
  }

  @Test
  void providesOnlyAClientWithoutTaskBeansOrOptionalLibraries() {
    new ApplicationContextRunner()
        .withConfiguration(AutoConfigurations.of(BatonAutoConfiguration.class))
        .withClassLoader(
            new FilteredClassLoader("io.micrometer.core", "org.springframework.boot.health"))
        .withPropertyValues("baton.servers=http://127.0.0.1:7100")
        .run(
            context -> {
              assertThat(context)
                  .hasSingleBean(BatonClient.class)
                  .doesNotHaveBean("batonHealthIndicator");
              assertThat(context.getBean(WorkerLifecycle.class).isRunning()).isFalse();
            });
  }

  @Test
  void startsNoWorkerIfItIsDisabled() {
    runner
        .withUserConfiguration(BookTrip.class)
        .withPropertyValues("baton.servers=http://127.0.0.1:7100", "baton.worker.enabled=false")
        .run(
            context -> {
              assertThat(context.getBean(WorkerLifecycle.class).isRunning()).isFalse();
              assertThat(getHealth(context)).isEqualTo(Status.UP);
            });
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          BookTrip | baton.servers= | baton.servers is required
          BookTrip | baton.worker.region= | baton.worker.region is required
          BookTrip | baton.worker.regoin=a | baton.worker.regoin
          GenericInputTask | other=1 | must be a class without type arguments
          PlainService | other=1 | does not implement TaskDefinition
          """)
  void namesTheCauseOfAFailedStart(String className, String property, String expectedMessage)
      throws ClassNotFoundException {
    runner
        .withUserConfiguration(Class.forName(getClass().getName() + "$" + className))
        .withPropertyValues(
            "baton.servers=http://127.0.0.1:7100", "baton.worker.region=a", property)
        .run(
            context ->
                assertThat(context).getFailure().rootCause().hasMessageContaining(expectedMessage));
  }

  private static ClusterConfig initializeCluster(Path directory) throws Exception {
    List<String> names = List.of("a1", "b1", "c1");
    int firstPort = LoopbackPorts.findFreeRange(names.size() * NodeConfig.PORT_COUNT);
    List<NodeConfig> nodes =
        NodeConfig.createColocatedNodes(names, LoopbackPorts.ADDRESS, firstPort);
    var _ = ClusterInitializer.initializeCluster(directory, "test", nodes, Map.of());
    Path file = directory.resolve(ClusterInitializer.CONFIG_FILE);
    Files.writeString(file, "shard_count: 3", StandardOpenOption.APPEND);
    return ConfigLoader.loadConfig(file);
  }

  private static void startServers(ClusterConfig config, Path directory, Closer servers)
      throws IOException {
    for (NodeConfig node : config.nodes()) {
      var options =
          new ServerOptions(
              node.name(),
              directory.resolve(node.name()),
              directory.resolve("markers"),
              false,
              null);
      servers.register(BatonServer.start(config, options));
    }
  }

  private static Status getHealth(ApplicationContext context) {
    return context.getBean("batonHealthIndicator", HealthIndicator.class).health().getStatus();
  }

  private static double countLocalAttempts(ApplicationContext context) {
    return context
        .getBean(MeterRegistry.class)
        .get("baton_worker_local_attempts")
        .functionCounter()
        .count();
  }
}
