package dev.baton.spring;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import dev.baton.sdk.BatonClient;
import dev.baton.sdk.BatonWorker;
import dev.baton.sdk.ClusterEndpoint;
import io.micrometer.core.instrument.MeterRegistry;
import io.opentelemetry.api.OpenTelemetry;
import java.time.Duration;
import java.util.List;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.boot.autoconfigure.condition.ConditionalOnMissingBean;
import org.springframework.boot.context.properties.EnableConfigurationProperties;
import org.springframework.boot.context.properties.PropertyMapper;
import org.springframework.boot.health.autoconfigure.contributor.ConditionalOnEnabledHealthIndicator;
import org.springframework.boot.health.contributor.Health;
import org.springframework.boot.health.contributor.HealthIndicator;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.util.StringUtils;
import org.springframework.util.unit.DataSize;

/** Provides a {@link BatonClient}, and runs a worker if there is a {@link BatonTask} bean. */
@AutoConfiguration
@EnableConfigurationProperties(BatonProperties.class)
public class BatonAutoConfiguration {
  @Bean
  @ConditionalOnMissingBean
  BatonClient batonClient(BatonProperties properties) {
    ClusterEndpoint endpoint = properties.createEndpoint(properties.client().token());
    Duration retryTimeout = properties.client().retryTimeout();
    return retryTimeout == null
        ? new BatonClient(endpoint)
        : new BatonClient(endpoint, retryTimeout);
  }

  @Bean
  WorkerLifecycle batonWorkerLifecycle(
      BatonProperties properties,
      ConfigurableListableBeanFactory beans,
      ObjectProvider<OpenTelemetry> openTelemetry,
      ObjectProvider<WorkerLifecycle.Listener> listeners) {
    var tasks = new TaskBeans(beans);
    List<String> beanNames = tasks.listBeanNames();
    if (beanNames.isEmpty() || !properties.worker().enabled()) {
      return new WorkerLifecycle(/* builder= */ null, listeners);
    }
    BatonWorker.Builder builder = createBuilder(properties);
    beanNames.forEach(beanName -> tasks.registerBean(beanName, builder));
    openTelemetry.ifAvailable(builder::setOpenTelemetry);
    return new WorkerLifecycle(builder, listeners);
  }

  private static BatonWorker.Builder createBuilder(BatonProperties properties) {
    BatonProperties.Worker settings = properties.worker();
    checkArgument(
        StringUtils.hasText(settings.region()),
        "baton.worker.region is required: the region in which this application runs");
    BatonWorker.Builder builder =
        BatonWorker.builder(
            properties.createEndpoint(settings.token()), requireNonNull(settings.region()));
    PropertyMapper mapper = PropertyMapper.get();
    mapper.from(settings.cacheLimit()).as(DataSize::toBytes).to(builder::setCacheLimitBytes);
    mapper.from(settings.codeTimeout()).to(builder::setCodeTimeout);
    mapper.from(settings.deploymentTimeout()).to(builder::setDeploymentTimeout);
    return builder;
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(MeterRegistry.class)
  static class MetricsConfiguration {
    @Bean
    WorkerMeters batonWorkerMeters(ObjectProvider<MeterRegistry> registries) {
      return new WorkerMeters(registries);
    }
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(HealthIndicator.class)
  static class HealthConfiguration {
    @Bean
    @ConditionalOnEnabledHealthIndicator("baton")
    HealthIndicator batonHealthIndicator(WorkerLifecycle worker) {
      return () -> {
        if (!worker.isWorkerConfigured()) {
          return Health.up().withDetail("worker", "none").build();
        }
        int sessionCount = worker.getSessionCount();
        return (sessionCount > 0 ? Health.up() : Health.down())
            .withDetail("sessions", sessionCount)
            .build();
      };
    }
  }
}
