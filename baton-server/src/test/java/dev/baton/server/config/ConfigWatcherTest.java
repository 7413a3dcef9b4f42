package dev.baton.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.server.security.TestCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConfigWatcherTest {
  private final List<ClusterConfig> reloadedConfigs = new ArrayList<>();
  private Path file;
  private String originalText;
  private ConfigWatcher watcher;

  @BeforeEach
  void createWatcher(@TempDir Path directory) throws Exception {
    TestCredentials.initializeCluster(directory);
    file = directory.resolve("cluster.yaml");
    originalText = Files.readString(file);
    watcher = new ConfigWatcher(file, "a1");
  }

  @Test
  void reloadsOnceAfterAChangeIsStable() throws IOException {
    pollFiles(3);
    Files.writeString(file, originalText.replace("7400", "74"));
    pollFiles(1);
    Files.writeString(file, originalText.replace("7400", "7450"));
    pollFiles(4);

    assertThat(reloadedConfigs)
        .extracting(config -> config.providers().get("card").baseUrl().getPort())
        .containsExactly(7450);
  }

  @Test
  void reloadsWhenOnlyTheCertificateChanges() throws IOException {
    Files.writeString(file.resolveSibling("tls/a1/node.crt"), "new certificate");
    pollFiles(2);

    assertThat(reloadedConfigs).hasSize(1);
  }

  @Test
  void skipsAnInvalidFileAndAcceptsItsRepair() throws IOException {
    Files.writeString(file, originalText + "unknown: 1");
    pollFiles(3);
    assertThat(reloadedConfigs).isEmpty();

    Files.writeString(file, originalText);
    pollFiles(2);
    assertThat(reloadedConfigs).hasSize(1);
  }

  @Test
  void neverDisablesSecurity() throws IOException {
    Files.writeString(
        file, originalText.replaceAll("(?s)security:.*", "security: {mode: insecure}"));
    pollFiles(3);

    assertThat(ConfigLoader.loadConfig(file).security()).isEqualTo(SecurityConfig.INSECURE);
    assertThat(reloadedConfigs).isEmpty();
  }

  @Test
  void reloadsAgainAfterListenerThrowsError() throws IOException {
    Files.writeString(file, originalText.replace("7400", "7450"));
    pollFiles(1);
    watcher.pollFiles(
        _ -> {
          throw new AssertionError("The listener failed");
        });

    Files.writeString(file, originalText);
    pollFiles(2);

    assertThat(reloadedConfigs).hasSize(1);
  }

  private void pollFiles(int pollCount) {
    for (int poll = 0; poll < pollCount; poll++) {
      watcher.pollFiles(reloadedConfigs::add);
    }
  }
}
