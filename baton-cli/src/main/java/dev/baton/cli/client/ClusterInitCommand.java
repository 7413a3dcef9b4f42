package dev.baton.cli.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import dev.baton.server.config.NodeConfig;
import dev.baton.server.security.ClusterInitializer;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "init",
    description = "Writes the configuration, certificates and tokens of a new secure cluster.")
final class ClusterInitCommand implements Callable<Integer> {
  @Spec private CommandSpec command;

  @Option(
      names = "--output-dir",
      paramLabel = "DIR",
      defaultValue = "baton-cluster",
      description = "Default: ${DEFAULT-VALUE}.")
  private Path outputDirectory;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      defaultValue = "baton",
      description = "The cluster's name, which can never change. Default: ${DEFAULT-VALUE}.")
  private String clusterName;

  @Option(
      names = "--node",
      paramLabel = "NAME,REGION,HOST:PORT",
      description =
          "A server. Repeatable. Default: a1, b1 and c1 on 127.0.0.1:7100, 7200 and 7300.")
  private List<String> nodes =
      List.of("a1,a,127.0.0.1:7100", "b1,b,127.0.0.1:7200", "c1,c,127.0.0.1:7300");

  @Option(names = "--provider", paramLabel = "NAME=URL", description = "A provider. Repeatable.")
  private Map<String, URI> providerUrls = new LinkedHashMap<>();

  @Override
  public Integer call() throws IOException, GeneralSecurityException {
    ClusterInitializer.initializeCluster(
        outputDirectory,
        clusterName,
        nodes.stream().map(ClusterInitCommand::parseNode).toList(),
        providerUrls);
    command
        .commandLine()
        .getOut()
        .printf(
            """
            Wrote to %s:
              cluster.yaml   the configuration, for every server
              tls/ca.crt     the authority's certificate, for every server, worker and client
              tls/NODE/      a certificate and private key, for that server only
              tokens/        one secret token for each role
              ca.key         the authority's private key: keep it off the servers

            Start each server with:
              baton server --config %s --node NODE --data-dir DIR
            """,
            outputDirectory, outputDirectory.resolve(ClusterInitializer.CONFIG_FILE));
    return ExitCodes.SUCCESS;
  }

  private static NodeConfig parseNode(String argument) {
    List<String> parts = Splitter.on(',').trimResults().splitToList(argument);
    checkArgument(parts.size() == 3, "--node=%s must be NAME,REGION,HOST:PORT", argument);
    return new NodeConfig(parts.get(0), parts.get(1), HostAndPort.fromString(parts.get(2)));
  }
}
