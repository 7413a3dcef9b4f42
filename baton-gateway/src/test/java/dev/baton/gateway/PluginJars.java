package dev.baton.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.spi.ToolProvider;

/** Builds plug-in JARs, whose classes are not on the test's class path. */
final class PluginJars {
  private PluginJars() {}

  static Path buildJar(Path sourceFile, Path outputDirectory) {
    String classDirectory = outputDirectory.resolve("classes").toString();
    Path jarFile = outputDirectory.resolve("plugin.jar");
    runTool(
        "javac",
        "-cp",
        System.getProperty("java.class.path"),
        "-d",
        classDirectory,
        sourceFile.toString());
    runTool("jar", "--create", "--file", jarFile.toString(), "-C", classDirectory, ".");
    return jarFile;
  }

  private static void runTool(String name, String... arguments) {
    assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments))
        .as("exit code of %s", name)
        .isZero();
  }
}
