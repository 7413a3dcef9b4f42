package dev.baton.gateway;

import static dev.baton.gateway.GatewayFixture.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.Resources;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** An nginx reverse proxy on loopback that requires mutual TLS. */
final class NginxProcess implements AutoCloseable {
  private static final Path EXECUTABLE = Path.of("/usr/sbin/nginx");

  private final Path directory;
  private final int port;
  private final Process master;

  NginxProcess(
      Path directory,
      TestCertificate server,
      TestCertificate client,
      String upstreamUrl,
      String directives)
      throws IOException {
    this.directory = directory;
    try (var socket = new ServerSocket(0, 0, InetAddress.ofLiteral("127.0.0.1"))) {
      port = socket.getLocalPort();
    }
    Files.writeString(
        directory.resolve("nginx.conf"),
        Resources.toString(Resources.getResource("nginx.conf.template"), UTF_8)
            .formatted(
                directives,
                port,
                server.certificateFile(),
                server.keyFile(),
                client.certificateFile(),
                upstreamUrl));
    master = runCommand();
    // nginx writes this file after it has bound the port.
    waitUntil(() -> Files.exists(directory.resolve("nginx.pid")) || !master.isAlive());
    assertThat(master.isAlive()).as(Files.readString(directory.resolve("output.log"))).isTrue();
  }

  /** Skips the test on a developer's machine without nginx. */
  static void assumeInstalled() {
    assumeTrue(
        Files.isExecutable(EXECUTABLE) || "true".equals(System.getenv("CI")),
        EXECUTABLE + " is missing; install the package nginx to run this test");
  }

  String getUrl() {
    return "https://127.0.0.1:" + port;
  }

  void reloadWorkers() throws IOException, InterruptedException {
    assertThat(runCommand("-s", "reload").waitFor()).isZero();
  }

  @Override
  public void close() {
    master.destroy();
    master.onExit().orTimeout(30, SECONDS).join();
  }

  private Process runCommand(String... arguments) throws IOException {
    var builder =
        new ProcessBuilder(
            EXECUTABLE.toString(),
            "-p",
            directory + "/",
            "-c",
            "nginx.conf",
            "-e",
            "stderr",
            "-g",
            "error_log stderr;");
    builder.command().addAll(List.of(arguments));
    return builder
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(directory.resolve("output.log").toFile()))
        .start();
  }
}
