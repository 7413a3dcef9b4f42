package dev.baton.server.config;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.google.common.collect.Iterables;
import com.google.common.net.HostAndPort;
import dev.baton.protocol.Durations;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** Reads a cluster configuration file. */
public final class ConfigLoader {
  private ConfigLoader() {}

  /**
   * Reads {@code file}. Relative paths in it are resolved against its directory.
   *
   * @throws ConfigException if the file is unreadable or invalid
   */
  public static ClusterConfig loadConfig(Path file) {
    return loadConfig(file, System.getenv());
  }

  static ClusterConfig loadConfig(Path file, Map<String, String> environment) {
    return bindDocument(file, new YamlDocument(file, environment, Set.of()));
  }

  /** Reads {@code file} without its providers and their webhook tokens, and so needs no secret. */
  public static ClusterConfig loadConfigWithoutProviders(Path file) {
    var document = new YamlDocument(file, System.getenv(), Set.of("providers"));
    Iterables.removeIf(
        document.getRoot().at("/security/tokens"), token -> token.hasNonNull("provider"));
    return bindDocument(file, document);
  }

  private static ClusterConfig bindDocument(Path file, YamlDocument document) {
    try {
      return createMapper(file).treeToValue(document.getRoot(), ClusterConfig.class);
    } catch (JsonMappingException e) {
      throw BindingErrors.translateError(document, e);
    } catch (JsonProcessingException e) {
      throw new ConfigException(file, e.getOriginalMessage());
    }
  }

  private static JsonMapper createMapper(Path file) {
    var module = new SimpleModule();
    addTextType(module, Duration.class, Durations::parseDuration);
    addTextType(module, HostAndPort.class, HostAndPort::fromString);
    addTextType(module, Path.class, file.toAbsolutePath()::resolveSibling);
    return JsonMapper.builder()
        .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
        .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
        .enable(DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
        .defaultSetterInfo(JsonSetter.Value.forContentNulls(Nulls.FAIL))
        .addModule(module)
        .build();
  }

  private static <T> void addTextType(
      SimpleModule module, Class<T> type, Function<String, T> parseText) {
    module.addDeserializer(
        type,
        new JsonDeserializer<T>() {
          @Override
          public T deserialize(JsonParser parser, DeserializationContext context)
              throws IOException {
            return parseText.apply(context.readValue(parser, String.class));
          }
        });
  }
}
