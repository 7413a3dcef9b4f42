package dev.baton.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.baton.cli.ConnectionOptions;
import dev.baton.sdk.FailoverHttpClient;
import java.time.Duration;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options of every command that calls the HTTP API. */
final class ClientOptions {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Mixin private ConnectionOptions connection;

  @Option(names = "--json", description = "Prints JSON instead of text.")
  private boolean printsJson;

  @Option(
      names = "--retry-timeout",
      paramLabel = "DURATION",
      defaultValue = "10s",
      description = "How long a request is retried on the servers. Default: ${DEFAULT-VALUE}.")
  private Duration retryTimeout;

  ApiClient openClient() {
    return new ApiClient(new FailoverHttpClient(connection.createEndpoint(), retryTimeout));
  }

  /** Sends one request, and prints {@code confirmation} or the reply. */
  void submitChange(String method, ApiPath path, JsonNode body, String confirmation)
      throws InterruptedException {
    try (ApiClient client = openClient()) {
      createOutput().printConfirmation(client.sendJson(method, path, body), confirmation);
    }
  }

  Output createOutput() {
    return new Output(command.commandLine().getOut(), command.commandLine().getErr(), printsJson);
  }
}
