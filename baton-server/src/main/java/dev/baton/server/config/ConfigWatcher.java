package dev.baton.server.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import dev.baton.gateway.config.ProviderConfig;
import dev.baton.gateway.config.ProviderTlsConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reloads a server's configuration when the content of its file, or of a certificate that it names,
 * has changed. Polling also sees replaced symbolic links and network file systems.
 */
public final class ConfigWatcher {
  private static final Logger logger = LoggerFactory.getLogger(ConfigWatcher.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Map<String, Function<ClusterConfig, Object>> RESTART_KEYS =
      Map.of(
          "shard_count",
          ClusterConfig::shardCount,
          "retention",
          ClusterConfig::retention,
          "id_retention",
          ClusterConfig::idRetention,
          "snapshot_interval_bytes",
          ClusterConfig::snapshotIntervalBytes,
          "nodes",
          ClusterConfig::nodes,
          "tracing",
          config -> Optional.ofNullable(config.tracing()));

  private final Path file;
  private final String nodeName;
  private final ClusterConfig initialConfig;
  private List<Path> certificateFiles = List.of();
  private String loadedFingerprint = "";
  private String previousFingerprint = "";

  /** Loads {@code file}, or throws {@link ConfigException}. */
  public ConfigWatcher(Path file, String nodeName) {
    this.file = file;
    this.nodeName = nodeName;
    this.initialConfig = loadConfig();
  }

  public ClusterConfig getInitialConfig() {
    return initialConfig;
  }

  /** Passes each valid new configuration to {@code listener} until the thread is interrupted. */
  public void watchFiles(Consumer<ClusterConfig> listener) throws InterruptedException {
    while (true) {
      Thread.sleep(POLL_INTERVAL);
      pollFiles(listener);
    }
  }

  void pollFiles(Consumer<ClusterConfig> listener) {
    String fingerprint = hashFile(file) + hashCertificateFiles();
    // A half-written file can be valid and lack providers, so a change must last for two polls.
    boolean isStable = fingerprint.equals(previousFingerprint);
    previousFingerprint = fingerprint;
    if (!isStable || fingerprint.equals(loadedFingerprint)) {
      return;
    }
    try {
      ClusterConfig config = loadConfig();
      checkReloadable(config);
      listener.accept(config);
      logger.info("Reloaded certificates, tokens and providers from file={}", file);
    } catch (Throwable e) {
      // This thread must survive any failure, or no later revocation would take effect.
      logger.error("Cannot reload file={}: {}", file, e.getMessage());
    }
  }

  private ClusterConfig loadConfig() {
    String configHash = hashFile(file);
    try {
      ClusterConfig config = ConfigLoader.loadConfig(file);
      certificateFiles = listCertificateFiles(config);
      return config;
    } finally {
      loadedFingerprint = configHash + hashCertificateFiles();
    }
  }

  private void checkReloadable(ClusterConfig config) {
    checkArgument(
        config.clusterName().equals(initialConfig.clusterName())
            && config.security().mode() == initialConfig.security().mode(),
        "cluster_name and security.mode cannot change in a running server");
    RESTART_KEYS.forEach(
        (key, getValue) -> {
          if (!getValue.apply(config).equals(getValue.apply(initialConfig))) {
            logger.warn("The change of key={} in file={} needs a restart", key, file);
          }
        });
  }

  private List<Path> listCertificateFiles(ClusterConfig config) {
    List<@Nullable Path> files = new ArrayList<>();
    if (config.security().tls() != null) {
      TlsConfig tls = config.security().tls().resolveForNode(nodeName);
      Collections.addAll(files, tls.caFile(), tls.certificateFile(), tls.privateKeyFile());
    }
    for (ProviderConfig provider : config.providers().values()) {
      ProviderTlsConfig tls = provider.tls();
      if (tls != null) {
        Collections.addAll(files, tls.caFile(), tls.certificateFile(), tls.privateKeyFile());
      }
    }
    return files.stream().filter(Objects::nonNull).toList();
  }

  private List<String> hashCertificateFiles() {
    return certificateFiles.stream().map(ConfigWatcher::hashFile).toList();
  }

  private static String hashFile(Path path) {
    try {
      // A pipe can be read only once, by the loader.
      return Files.isRegularFile(path)
          ? MoreFiles.asByteSource(path).hash(Hashing.sha256()).toString()
          : "absent";
    } catch (IOException e) {
      return "unreadable";
    }
  }
}
