package dev.baton.cli.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import dev.baton.protocol.Limits;
import dev.baton.protocol.json.JsonCodec;
import dev.baton.server.http.endpoint.EffectEndpoints;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code baton effect}. */
@Command(
    name = "effect",
    addMethodSubcommands = false,
    description = "Lists, resolves and resends provider calls with unknown outcomes.")
public final class EffectCommand {
  private static final Splitter KEY_SPLITTER =
      Splitter.on(CharMatcher.whitespace().or(CharMatcher.is('\uFEFF'))).omitEmptyStrings();
  private static final List<String> LIST_COLUMNS =
      List.of(
          "effect_key",
          "provider",
          "task_id",
          "step_name",
          "reason",
          "unresolved_at",
          "attempt_count",
          "in_flight_until");
  private static final String KEY_SYNTAX =
      "An effect key, or @FILE or @- with one key on each line.";
  private static final String SENDER_OFF =
      "States that the unreachable server which sent the call is off, so the call cannot arrive any more.";
  private static final List<String> RESULT_COLUMNS =
      List.of("effect_key", "saved", "task_id", "code", "detail");
  private static final List<String> STEP_FIELDS =
      List.of(
          "effect_key",
          "task_id",
          "name",
          "provider",
          "method",
          "path",
          "state",
          "reason",
          "attempt_count",
          "result",
          "resolved_by",
          "conflicted",
          "conflict");

  @Command(name = "list", description = "Lists the effects that may need an operator.")
  int listEffects(
      @Mixin ClientOptions options,
      @Option(
              names = "--state",
              paramLabel = "STATE",
              description = "unresolved (the default) or conflicted.")
          @Nullable String state,
      @Option(names = "--provider", paramLabel = "NAME", description = "Only this provider.")
          @Nullable String provider,
      @Option(
              names = "--limit",
              paramLabel = "COUNT",
              defaultValue = "100000",
              description = "Default: ${DEFAULT-VALUE}.")
          int limit)
      throws InterruptedException {
    ApiPath path =
        ApiPath.of("/v1/effects").withQuery("state", state).withQuery("provider", provider);
    try (ApiClient client = options.openClient()) {
      JsonNode listing = client.getListing(path, "effects", limit);
      return options.createOutput().printListing(listing, "effects", LIST_COLUMNS);
    }
  }

  @Command(
      name = "status",
      aliases = "get",
      description = "Shows an effect's request and attempts.")
  void showStatus(@Mixin ClientOptions options, @Parameters(paramLabel = "KEY") String effectKey)
      throws InterruptedException {
    Output output = options.createOutput();
    try (ApiClient client = options.openClient()) {
      JsonNode effect = client.getJson(ApiPath.of("/v1/effects/{effect_key}", effectKey));
      ObjectNode fields = effect.path("step").deepCopy();
      fields.set("task_id", effect.path("task_id"));
      fields.set("conflict", effect.get("conflict"));
      output.printDocument(
          effect,
          () -> {
            output.printFields(fields, STEP_FIELDS);
            output.printLine("");
            effect.path("events").forEach(output::printEvent);
          });
    }
  }

  @Command(
      name = "resolve",
      description = "Saves the outcome that the provider's records show. It cannot be changed.")
  int resolveEffects(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = "KEY", arity = "1..*", description = KEY_SYNTAX)
          List<String> arguments,
      @Option(
              names = "--outcome",
              required = true,
              paramLabel = "OUTCOME",
              description = "succeeded, declined or not_applied.")
          String outcome,
      @Option(
              names = "--status-code",
              paramLabel = "CODE",
              description = "The status code that the task sees.")
          @Nullable Integer statusCode,
      @Option(
              names = "--body",
              paramLabel = "JSON",
              defaultValue = "null",
              description = "The reply that the task sees: " + Arguments.JSON_SYNTAX)
          String body,
      @Option(names = "--sender-off", description = SENDER_OFF) @Nullable Boolean isSenderOff,
      @Mixin ReasonOption reason)
      throws IOException, InterruptedException {
    ObjectNode request = reason.createBody().put("outcome", outcome).put("status_code", statusCode);
    if (isSenderOff != null) {
      request.put("sender_off", isSenderOff);
    }
    request.set("body", Arguments.readJson("--body", body));
    List<String> effectKeys = readKeys(arguments);
    ObjectNode report = ApiClient.createObject();
    ArrayNode results = report.putArray("results");
    Output output = options.createOutput();
    try (ApiClient client = options.openClient()) {
      for (List<String> batch :
          Lists.partition(effectKeys, computeBatchSize(request.get("body")))) {
        batch.forEach(request.putArray("effect_keys")::add);
        JsonNode reply = client.sendJson("POST", ApiPath.of("/v1/effects/outcomes"), request);
        reply.path("results").forEach(results::add);
      }
    } finally {
      // Earlier batches are saved even if a later one fails.
      if (!results.isEmpty()) {
        output.printDocument(report, () -> output.printTable(results, RESULT_COLUMNS));
      }
    }
    return computeExitCode(results);
  }

  @Command(
      name = "resend",
      description =
          "Sends calls again that the provider's records lack, with the same key and bytes.")
  int resendEffects(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = "KEY", arity = "1..*", description = KEY_SYNTAX)
          List<String> arguments,
      @Option(
              names = "--attempt",
              paramLabel = "NUMBER",
              description =
                  "The effect's attempt_count. Required for a second resend of an effect.")
          @Nullable Integer attempt,
      @Option(names = "--sender-off", description = SENDER_OFF) boolean isSenderOff,
      @Mixin ReasonOption reason,
      @Mixin ConfirmationOptions confirmation)
      throws IOException, InterruptedException {
    ObjectNode request =
        reason.createBody().put("attempt", attempt).put("sender_off", isSenderOff).removeNulls();
    List<String> effectKeys = readKeys(arguments);
    try (ApiClient client = options.openClient()) {
      return new ResendAction(client, options.createOutput(), request)
          .runAction(effectKeys, confirmation);
    }
  }

  static int computeExitCode(ArrayNode results) {
    return results.findValuesAsText("code").stream()
        .mapToInt(ExitCodes::convertErrorCode)
        .max()
        .orElse(ExitCodes.SUCCESS);
  }

  @Command(name = "acknowledge", description = "Removes an effect from the conflicted list.")
  void acknowledgeConflict(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = "KEY") String effectKey,
      @Option(
              names = "--conflict",
              paramLabel = "CONFLICT",
              description =
                  "The listed reason that you have dealt with, such as late_success. Another one is"
                      + " not removed. Default: the effect's first conflict.")
          @Nullable String conflict,
      @Mixin ReasonOption reason)
      throws InterruptedException {
    ObjectNode request = reason.createBody();
    if (conflict != null) {
      request.put("conflict", conflict);
    }
    ApiPath path = ApiPath.of("/v1/effects/{effect_key}/acknowledge", effectKey);
    options.submitChange("POST", path, request, "Acknowledged effect " + effectKey);
  }

  /** The server's limit applies to the copies of {@code body} for all keys together. */
  private static int computeBatchSize(JsonNode body) {
    int bodyBytes = JsonCodec.PAYLOAD.writeValue(body).size();
    return Math.clamp(
        Limits.MAX_PAYLOAD_BYTES / bodyBytes, 1, EffectEndpoints.MAX_BULK_EFFECT_COUNT);
  }

  private static List<String> readKeys(List<String> arguments) throws IOException {
    List<String> keys = new ArrayList<>();
    for (String argument : arguments) {
      if (argument.startsWith("@")) {
        keys.addAll(
            KEY_SPLITTER.splitToList(Arguments.readFile(argument.substring(1)).toStringUtf8()));
      } else {
        keys.add(argument);
      }
    }
    checkArgument(!keys.isEmpty(), "%s has no effect key", String.join(" ", arguments));
    return keys;
  }
}
