package dev.baton.harness.scenario;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.base.Splitter;
import dev.baton.protocol.Durations;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Reads scenario files. */
public final class ScenarioLoader {
  private static final int MAX_BASE_DEPTH = 8;
  private static final YAMLMapper MAPPER =
      YAMLMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .withConfigOverride(ArrayNode.class, override -> override.setMergeable(false))
          .addModule(new SimpleModule().addDeserializer(Duration.class, new DurationDeserializer()))
          .build();

  private ScenarioLoader() {}

  /**
   * Throws {@link IllegalArgumentException}, naming the file and key, if the scenario is invalid.
   */
  public static Scenario loadScenario(URI location, ScenarioOverrides overrides) {
    try {
      ObjectNode tree = readTree(location, 0);
      for (var setting : overrides.settings().entrySet()) {
        applySetting(tree, setting.getKey(), MAPPER.readTree(setting.getValue()));
      }
      overrides
          .serverJavaOptions()
          .forEach(
              tree.withObjectProperty("cluster").withArrayProperty("server_java_options")::add);
      overrides
          .workerJavaOptions()
          .forEach(
              tree.withObjectProperty("cluster").withArrayProperty("worker_java_options")::add);
      return scaleScenario(MAPPER.treeToValue(tree, Scenario.class), overrides);
    } catch (IOException | IllegalArgumentException | UnsupportedOperationException failure) {
      String reason =
          failure instanceof JsonMappingException error
              ? describeError(error)
              : failure.getMessage();
      throw new IllegalArgumentException("%s: %s".formatted(location.getPath(), reason), failure);
    }
  }

  private static Scenario scaleScenario(Scenario scenario, ScenarioOverrides overrides) {
    Double callsPerSecond = overrides.callsPerSecond();
    return scenario.withScale(
        requireNonNullElse(overrides.seed(), scenario.workload().seed()),
        callsPerSecond == null ? 1 : callsPerSecond / scenario.workload().computeCallsPerSecond(),
        overrides.duration() == null
            ? scenario.duration()
            : Durations.parseDuration(overrides.duration()));
  }

  /** Mappings are merged with those of the file that {@code extends} names; lists replace. */
  private static ObjectNode readTree(URI location, int depth) throws IOException {
    checkArgument(depth <= MAX_BASE_DEPTH, "extends is nested more than %s deep", MAX_BASE_DEPTH);
    try (InputStream input = location.toURL().openStream()) {
      if (!(MAPPER.readTree(input) instanceof ObjectNode tree)) {
        throw new IllegalArgumentException("expected a YAML mapping");
      }
      JsonNode base = tree.remove("extends");
      if (base == null) {
        return tree;
      }
      URI baseLocation = Path.of(location).resolveSibling(base.asText()).toUri();
      return MAPPER.readerForUpdating(readTree(baseLocation, depth + 1)).readValue(tree);
    }
  }

  private static void applySetting(ObjectNode tree, String dottedKey, JsonNode value) {
    List<String> keys = Splitter.on('.').splitToList(dottedKey);
    ObjectNode parent = tree;
    for (String key : keys.subList(0, keys.size() - 1)) {
      parent = parent.withObjectProperty(key);
    }
    parent.set(keys.getLast(), value);
  }

  private static String describeError(JsonMappingException error) {
    String path =
        error.getPath().stream()
            .map(step -> requireNonNullElse(step.getFieldName(), Integer.toString(step.getIndex())))
            .collect(joining("."));
    String reason;
    if (error instanceof UnrecognizedPropertyException unknownKey) {
      reason = "unknown key, expected one of " + unknownKey.getKnownPropertyIds();
    } else {
      reason =
          error.getCause() == null ? error.getOriginalMessage() : error.getCause().getMessage();
    }
    return (path.isEmpty() ? "" : path + ": ") + reason;
  }

  private static final class DurationDeserializer extends JsonDeserializer<Duration> {
    @Override
    public Duration deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      return Durations.parseDuration(parser.getText());
    }
  }
}
