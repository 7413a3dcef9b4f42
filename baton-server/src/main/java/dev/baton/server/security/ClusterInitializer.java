package dev.baton.server.security;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.base.Ascii;
import dev.baton.server.config.ClusterConfig;
import dev.baton.server.config.ConfigException;
import dev.baton.server.config.ConfigLoader;
import dev.baton.server.config.NodeConfig;
import dev.baton.server.config.Role;
import dev.baton.server.config.TlsConfig;
import dev.baton.server.config.TokenConfig;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes the configuration, certificates and tokens of a new secure cluster. */
public final class ClusterInitializer {
  public static final String CONFIG_FILE = "cluster.yaml";
  public static final String CA_KEY_FILE = "ca.key";
  private static final String TOKEN_DIRECTORY = "tokens";
  private static final String SECURITY_SECTION =
      """
      security:
        tls:
          ca_file: tls/ca.crt
          certificate_file: tls/{node}/node.crt
          private_key_file: tls/{node}/node.key
        tokens:
      """;

  private final Path directory;
  private final StringBuilder configText = new StringBuilder();
  private final Map<String, String> tokensByName = new LinkedHashMap<>();

  private ClusterInitializer(Path directory) {
    this.directory = directory;
  }

  /** Never overwrites a file, and leaves none behind if the arguments are invalid. */
  public static ClusterConfig initializeCluster(
      Path directory, String clusterName, List<NodeConfig> nodes, Map<String, URI> providerUrls)
      throws IOException, GeneralSecurityException {
    for (String name : List.of(CONFIG_FILE, CA_KEY_FILE, "tls", TOKEN_DIRECTORY)) {
      Path path = directory.resolve(name);
      checkArgument(!Files.exists(path), "%s already exists; choose another directory", path);
    }
    var initializer = new ClusterInitializer(directory);
    initializer.appendNodes(clusterName, nodes);
    initializer.appendSecurity(providerUrls);
    initializer.appendProviders(providerUrls);
    return initializer.writeFiles();
  }

  /** Reads a token that {@link #initializeCluster} wrote under {@code directory}. */
  public static String readToken(Path directory, String tokenName) throws IOException {
    return Files.readString(resolveTokenFile(directory, tokenName)).strip();
  }

  /** Returns the line for {@code token} under {@code security.tokens}. */
  public static String formatTokenEntry(TokenConfig token) {
    return "    - {name: %s, role: %s%s, sha256: %s}"
        .formatted(
            quoteText(token.name()),
            Ascii.toLowerCase(token.role().name()),
            token.provider() == null ? "" : ", provider: " + quoteText(token.provider()),
            quoteText(token.sha256()));
  }

  private void appendNodes(String clusterName, List<NodeConfig> nodes) {
    configText.append("cluster_name: " + quoteText(clusterName) + "\n");
    int shardCount = ClusterConfig.selectShardCount(nodes.size());
    if (shardCount != ClusterConfig.DEFAULT_SHARD_COUNT) {
      configText.append("shard_count: " + shardCount + "\n");
    }
    configText.append("nodes:\n");
    for (NodeConfig node : nodes) {
      checkFileName(node.name());
      configText.append(
          "  - {name: %s, region: %s, address: %s}\n"
              .formatted(
                  quoteText(node.name()), quoteText(node.region()), quoteText(node.address())));
    }
  }

  private void appendSecurity(Map<String, URI> providerUrls) {
    configText.append(SECURITY_SECTION);
    for (Role role :
        List.of(
            Role.OPERATOR,
            Role.VIEWER,
            Role.OBSERVER,
            Role.METRICS,
            Role.CLIENT,
            Role.WORKER,
            Role.BACKUP)) {
      appendToken(Ascii.toLowerCase(role.name()), role, null);
    }
    providerUrls.keySet().forEach(name -> appendToken("webhook-" + name, Role.WEBHOOK, name));
  }

  private void appendToken(String name, Role role, @Nullable String provider) {
    checkFileName(name);
    String token = Tokens.generateToken();
    tokensByName.put(name, token);
    configText
        .append(
            formatTokenEntry(new TokenConfig(name, role, provider, Tokens.computeDigest(token))))
        .append('\n');
  }

  private void appendProviders(Map<String, URI> providerUrls) {
    configText.append("providers:\n");
    providerUrls.forEach(
        (name, url) ->
            configText.append(
                "  %s:\n    base_url: %s\n".formatted(quoteText(name), quoteText(url))));
  }

  private ClusterConfig writeFiles() throws IOException, GeneralSecurityException {
    Path configFile = Files.createDirectories(directory).resolve(CONFIG_FILE);
    ClusterConfig config;
    try {
      config = ConfigLoader.loadConfig(Files.writeString(configFile, configText));
    } catch (ConfigException e) {
      Files.delete(configFile);
      throw e;
    }
    TlsConfig tls = requireNonNull(config.security().tls());
    var authority =
        CertificateAuthority.createAuthority(
            config.clusterName(), tls.caFile(), directory.resolve(CA_KEY_FILE));
    for (NodeConfig node : config.nodes()) {
      authority.issueCertificate(node, List.of(), tls);
    }
    for (Map.Entry<String, String> token : tokensByName.entrySet()) {
      SecretFiles.writeSecret(resolveTokenFile(directory, token.getKey()), token.getValue() + "\n");
    }
    return config;
  }

  private static Path resolveTokenFile(Path directory, String tokenName) {
    return directory.resolve(TOKEN_DIRECTORY, tokenName + ".token");
  }

  private static void checkFileName(String name) {
    checkArgument(
        !name.contains("/") && !name.startsWith("."),
        "name=%s becomes a file name, so it must not contain '/' or start with '.'",
        name);
  }

  /** A JSON string is also a YAML string. */
  private static String quoteText(Object value) {
    return TextNode.valueOf(value.toString()).toString();
  }
}
