package dev.baton.cli;

import dev.baton.sdk.ClusterEndpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options of every command that connects to a cluster. */
public final class ConnectionOptions {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Option(
      names = "--server",
      split = ",",
      paramLabel = "URL",
      defaultValue =
          "${env:BATON_SERVER:-http://127.0.0.1:7100,http://127.0.0.1:7200,http://127.0.0.1:7300}",
      description =
          "HTTP API addresses, nearest first. Default: BATON_SERVER, or those of baton dev.")
  private List<String> serverUrls;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "A file that holds the bearer token. Default: the value of BATON_TOKEN.")
  private @Nullable Path tokenFile;

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      defaultValue = "${env:BATON_CA_FILE}",
      description = "The PEM certificate of the cluster's CA. Default: BATON_CA_FILE.")
  private @Nullable Path caFile;

  /** Throws {@link ParameterException} for an invalid URL, token or CA file. */
  public ClusterEndpoint createEndpoint() {
    try {
      ClusterEndpoint endpoint = ClusterEndpoint.of(serverUrls);
      String token = tokenFile == null ? System.getenv("BATON_TOKEN") : Files.readString(tokenFile);
      if (token != null) {
        endpoint = endpoint.withToken(token.strip());
      }
      return caFile == null ? endpoint : endpoint.withCaFile(caFile);
    } catch (IOException e) {
      throw new ParameterException(command.commandLine(), "Cannot read --token-file: " + e, e);
    } catch (IllegalArgumentException e) {
      throw new ParameterException(command.commandLine(), e.getMessage(), e);
    }
  }
}
