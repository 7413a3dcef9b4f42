package dev.baton.gateway;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Throwables;
import dev.baton.gateway.config.PluginConfig;
import dev.baton.gateway.spi.RequestAuthenticator;
import dev.baton.gateway.spi.ResponseClassifier;
import dev.baton.gateway.spi.StatusQuery;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.util.Map;

/** Instantiates a provider's plug-in in a class loader of its own. */
final class PluginLoader {
  private PluginLoader() {}

  /** Throws IllegalArgumentException with the cause if the plug-in cannot be used. */
  static Object loadPlugin(PluginConfig config) {
    checkArgument(
        Files.isRegularFile(config.jarFile()),
        "plugin.jar_file=%s is not a file",
        config.jarFile());
    Object plugin;
    try {
      // The loader stays open, because calls in flight use the plug-in after a reload has replaced
      // it.
      var loader =
          new URLClassLoader(
              new URL[] {config.jarFile().toUri().toURL()}, PluginLoader.class.getClassLoader());
      plugin =
          loader
              .loadClass(config.className())
              .getConstructor(Map.class)
              .newInstance(config.settings());
    } catch (IOException | ReflectiveOperationException | RuntimeException | Error e) {
      throw new IllegalArgumentException(
          "plugin.class_name=%s cannot be created by a public constructor that takes a Map<String, String>: %s"
              .formatted(config.className(), Throwables.getRootCause(e)),
          e);
    }
    checkArgument(
        plugin instanceof RequestAuthenticator
            || plugin instanceof ResponseClassifier
            || plugin instanceof StatusQuery,
        "plugin.class_name=%s must implement RequestAuthenticator, ResponseClassifier or StatusQuery",
        config.className());
    return plugin;
  }
}
