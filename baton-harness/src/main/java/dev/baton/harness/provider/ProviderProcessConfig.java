package dev.baton.harness.provider;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import dev.baton.harness.workload.ProviderSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of a {@link ProviderProcess}.
 *
 * @param ports one port for each provider; 0 selects a free one
 * @param recordDirectory where events are recorded; null records nothing
 * @param certificateDirectory holds {@code node.crt} and {@code node.key}; null disables TLS
 */
public record ProviderProcessConfig(
    String host,
    int controlPort,
    List<ProviderSettings> providers,
    List<Integer> ports,
    long seed,
    @Nullable Path recordDirectory,
    @Nullable Path certificateDirectory) {
  private static final ObjectMapper MAPPER =
      new ObjectMapper().registerModule(new JavaTimeModule());

  public ProviderProcessConfig {
    checkArgument(
        ports.size() == providers.size(), "ports=%s, expected %s ports", ports, providers.size());
  }

  public void writeTo(Path file) throws IOException {
    MAPPER.writeValue(file.toFile(), this);
  }

  static ProviderProcessConfig readFrom(Path file) throws IOException {
    return MAPPER.readValue(file.toFile(), ProviderProcessConfig.class);
  }
}
