package dev.baton.cli.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import dev.baton.gateway.HttpEffectGateway;
import dev.baton.server.config.ClusterConfig;
import dev.baton.server.config.ConfigLoader;
import dev.baton.server.config.NodeConfig;
import dev.baton.server.config.Role;
import dev.baton.server.config.TlsConfig;
import dev.baton.server.config.TokenConfig;
import dev.baton.server.security.CertificateAuthority;
import dev.baton.server.security.ClusterInitializer;
import dev.baton.server.security.ProviderCertificates;
import dev.baton.server.security.SecretFiles;
import dev.baton.server.security.ServerSecurity;
import dev.baton.server.security.Tokens;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The subcommands of {@code baton cluster}. */
@Command(
    name = "cluster",
    addMethodSubcommands = false,
    description = "Sets up a cluster, shows its state and changes its servers.",
    subcommands = {
      ClusterStatusCommand.class,
      ClusterInitCommand.class,
      NodeCommand.Add.class,
      NodeCommand.Drain.class,
      NodeCommand.Remove.class,
      RegionCommand.Evacuate.class,
      RegionCommand.Restore.class,
      BackupCommand.Backup.class,
      BackupCommand.ListBackups.class,
      BackupCommand.Verify.class,
      BackupCommand.Restore.class,
      ReconcileCommand.class,
    })
public final class ClusterCommand {
  @Spec private CommandSpec command;

  @Command(name = "check-config", description = "Validates a configuration file.")
  void checkConfig(
      @Option(names = "--config", required = true, paramLabel = "FILE") Path configFile,
      @Option(
              names = "--node",
              paramLabel = "NAME",
              description = "Also validates the certificate of this server.")
          @Nullable String nodeName) {
    ClusterConfig config = ConfigLoader.loadConfig(configFile);
    if (nodeName != null) {
      var _ = new ServerSecurity(config, config.getNode(nodeName).name());
    }
    ProviderCertificates.checkKeys(config);
    HttpEffectGateway.checkProviders(config.providers());
    printLine(
        "The configuration is valid: cluster_name=%s nodes=%s providers=%s"
            .formatted(
                config.clusterName(),
                Lists.transform(config.nodes(), NodeConfig::name),
                config.providers().keySet()));
  }

  @Command(
      name = "create-token",
      description = "Writes a new token, and prints its entry for security.tokens.")
  void createToken(
      @Option(
              names = "--name",
              required = true,
              paramLabel = "NAME",
              description = "The holder, as the journal will name them.")
          String name,
      @Option(
              names = "--role",
              required = true,
              paramLabel = "ROLE",
              description =
                  "client, worker, webhook, metrics, observer, viewer, backup or operator.")
          Role role,
      @Option(names = "--provider", paramLabel = "NAME", description = "For the role webhook.")
          @Nullable String provider,
      @Option(names = "--output", required = true, paramLabel = "FILE") Path outputFile)
      throws IOException {
    checkArgument(!Files.exists(outputFile), "--output=%s already exists", outputFile);
    String token = Tokens.generateToken();
    var entry = new TokenConfig(name, role, provider, Tokens.computeDigest(token));
    SecretFiles.writeSecret(outputFile, token + "\n");
    printLine(ClusterInitializer.formatTokenEntry(entry));
  }

  @Command(
      name = "issue-certificate",
      description = "Writes a new certificate and key for a server, replacing any that it has.")
  void issueCertificate(
      @Option(names = "--config", required = true, paramLabel = "FILE") Path configFile,
      @Option(names = "--node", required = true, paramLabel = "NAME") String nodeName,
      @Option(
              names = "--ca-key-file",
              paramLabel = "FILE",
              description = "Default: ca.key beside the configuration.")
          @Nullable Path caKeyFile,
      @Option(
              names = "--host",
              paramLabel = "HOST",
              description = "A further name under which clients reach the server. Repeatable.")
          @Nullable List<String> extraHosts)
      throws IOException, GeneralSecurityException {
    ClusterConfig config = ConfigLoader.loadConfigWithoutProviders(configFile);
    TlsConfig tls = config.security().tls();
    checkArgument(tls != null, "%s has security.mode=insecure", configFile);
    Path defaultKeyFile = configFile.resolveSibling(ClusterInitializer.CA_KEY_FILE);
    CertificateAuthority.loadAuthority(
            tls.resolveForNode(nodeName).caFile(),
            Objects.requireNonNullElse(caKeyFile, defaultKeyFile))
        .issueCertificate(
            config.getNode(nodeName), Objects.requireNonNullElse(extraHosts, List.of()), tls);
    printLine("Wrote " + tls.resolveForNode(nodeName).certificateFile() + " and its private key");
  }

  @Command(
      name = "accept-data-loss",
      description = {
        "Continues without the writes that lost or restored disks lack.",
        "Every remaining effect of a surviving task then counts as possibly sent."
      })
  int acceptDataLoss(@Mixin ClientOptions options, @Mixin ReasonOption reason)
      throws InterruptedException {
    return submitDecision(options, reason, "accept-data-loss", "Accepted the loss for shards ");
  }

  @Command(
      name = "confirm-disks",
      description = "States that no disk was restored from a copy, which sends the held calls.")
  int confirmDisks(@Mixin ClientOptions options, @Mixin ReasonOption reason)
      throws InterruptedException {
    return submitDecision(options, reason, "confirm-disks", "Confirmed the disks of shards ");
  }

  private static int submitDecision(
      ClientOptions options, ReasonOption reason, String decision, String confirmation)
      throws InterruptedException {
    try (ApiClient client = options.openClient()) {
      JsonNode reply =
          client.sendJson(
              "POST", ApiPath.of("/v1/cluster/{decision}", decision), reason.createBody());
      boolean isIncomplete = reply.path("incomplete").asBoolean();
      String message = confirmation + reply.path("shards");
      if (isIncomplete) {
        message +=
            ". Shards %s did not answer. Repeat the command."
                .formatted(reply.path("unreachable_shards"));
      }
      options.createOutput().printConfirmation(reply, message);
      return isIncomplete ? ExitCodes.UNAVAILABLE : 0;
    }
  }

  private void printLine(String text) {
    command.commandLine().getOut().println(text);
  }
}
