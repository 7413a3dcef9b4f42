package dev.baton.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code baton provider}. */
@Command(
    name = "provider",
    addMethodSubcommands = false,
    description = "Lists, pauses and resumes providers.")
public final class ProviderCommand {
  private static final List<String> COLUMNS =
      List.of("name", "state", "unresolved_count", "paused_by/actor", "paused_by/reason");

  @Command(name = "list", description = "Lists the providers with their unresolved effects.")
  int listProviders(@Mixin ClientOptions options) throws InterruptedException {
    try (ApiClient client = options.openClient()) {
      JsonNode listing = client.getJson(ApiPath.of("/v1/providers"));
      return options.createOutput().printListing(listing, "providers", COLUMNS);
    }
  }

  @Command(name = "pause", description = "Holds new calls to a provider. Open calls finish.")
  void pauseProvider(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = "NAME") String name,
      @Mixin ReasonOption reason)
      throws InterruptedException {
    ApiPath path = ApiPath.of("/v1/providers/{name}/pause", name);
    options.submitChange("POST", path, reason.createBody(), "Paused provider " + name);
  }

  @Command(name = "resume", description = "Sends the calls that a pause has held.")
  void resumeProvider(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = "NAME") String name,
      @Mixin ReasonOption reason)
      throws InterruptedException {
    ApiPath path = ApiPath.of("/v1/providers/{name}/resume", name);
    options.submitChange("POST", path, reason.createBody(), "Resumed provider " + name);
  }
}
