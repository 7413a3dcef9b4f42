package dev.baton.gateway;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Throwables;
import com.google.common.collect.ImmutableList;
import dev.baton.gateway.config.PluginConfig;
import dev.baton.gateway.spi.RequestAuthenticator;
import dev.baton.gateway.spi.ResponseClassifier;
import dev.baton.gateway.spi.StatusQuery;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.util.Map;

/** Instantiates a provider's plug-in in a class loader of its own. */
final class PluginLoader {
  private static final ImmutableList<Class<?>> EXTENSION_POINTS =
      ImmutableList.of(RequestAuthenticator.class, ResponseClassifier.class, StatusQuery.class);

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
    Class<?>[] interfaces =
        EXTENSION_POINTS.stream().filter(type -> type.isInstance(plugin)).toArray(Class<?>[]::new);
    checkArgument(
        interfaces.length > 0,
        "plugin.class_name=%s must implement RequestAuthenticator, ResponseClassifier or StatusQuery",
        config.className());
    return synchronizePlugin(plugin, interfaces);
  }

  /** A provider uses several threads, and a plug-in need not be thread-safe. */
  private static Object synchronizePlugin(Object plugin, Class<?>[] interfaces) {
    return Proxy.newProxyInstance(
        PluginLoader.class.getClassLoader(),
        interfaces,
        (_, method, arguments) -> {
          synchronized (plugin) {
            try {
              return method.invoke(plugin, arguments);
            } catch (InvocationTargetException e) {
              throw e.getTargetException();
            }
          }
        });
  }
}
