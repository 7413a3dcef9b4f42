package dev.baton.spring;

import static com.google.common.base.Preconditions.checkArgument;

import dev.baton.sdk.ClusterEndpoint;
import java.io.File;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.springframework.boot.context.properties.ConfigurationProperties;
import org.springframework.boot.context.properties.bind.DefaultValue;
import org.springframework.util.unit.DataSize;

/**
 * The properties under {@code baton}. An absent one has the SDK's default.
 *
 * @param servers URLs of the HTTP API
 * @param caFile the certificate of the cluster's authority
 */
@ConfigurationProperties(prefix = "baton", ignoreUnknownFields = false)
public record BatonProperties(
    @DefaultValue List<String> servers,
    @Nullable File caFile,
    @DefaultValue Client client,
    @DefaultValue Worker worker) {

  /** The settings of the {@link dev.baton.sdk.BatonClient} bean. */
  public record Client(@Nullable String token, @Nullable Duration retryTimeout) {
    @Override
    public String toString() {
      return "Client[retryTimeout=" + retryTimeout + "]";
    }
  }

  /** The settings of {@link dev.baton.sdk.BatonWorker.Builder}. */
  public record Worker(
      @DefaultValue("true") boolean enabled,
      @Nullable String region,
      @Nullable String token,
      @Nullable DataSize cacheLimit,
      @Nullable Duration codeTimeout,
      @Nullable Duration deploymentTimeout) {
    @Override
    public String toString() {
      return "Worker[region=" + region + "]";
    }
  }

  ClusterEndpoint createEndpoint(@Nullable String token) {
    checkArgument(
        !servers.isEmpty(), "baton.servers is required: the URLs of servers in all three regions");
    ClusterEndpoint endpoint = ClusterEndpoint.of(servers);
    if (caFile != null) {
      endpoint = endpoint.withCaFile(caFile.toPath());
    }
    return token == null ? endpoint : endpoint.withToken(token);
  }
}
