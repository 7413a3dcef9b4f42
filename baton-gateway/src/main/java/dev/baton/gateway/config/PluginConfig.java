package dev.baton.gateway.config;

import java.nio.file.Path;
import java.util.Map;

/**
 * A class that implements one or more interfaces of {@code dev.baton.gateway.spi}.
 *
 * @param settings the argument of the class's public constructor
 */
public record PluginConfig(Path jarFile, String className, Map<String, String> settings) {
  public PluginConfig {
    settings = ConfigChecks.copyMap("plugin.settings", settings);
    ConfigChecks.checkPresent("plugin.jar_file", jarFile);
    ConfigChecks.checkPresent("plugin.class_name", className);
  }

  /** Omits the settings, which can hold secrets. */
  @Override
  public String toString() {
    return "PluginConfig[jarFile=%s, className=%s]".formatted(jarFile, className);
  }
}
