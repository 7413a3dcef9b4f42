package dev.baton.server.http.exchange;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import dev.baton.protocol.Attribution;
import dev.baton.protocol.Command;
import dev.baton.protocol.Durations;
import dev.baton.protocol.RunIds;
import dev.baton.server.http.document.EnumNames;
import dev.baton.server.security.Principal;
import io.vertx.core.http.HttpVersion;
import io.vertx.ext.web.RoutingContext;
import java.time.Duration;
import java.util.Collection;
import java.util.List;

/** An authorized request with its body. Methods throw {@link ApiException} for invalid values. */
public final class ApiRequest {
  private final RoutingContext context;
  private final AccessControl access;
  private final Principal principal;
  private final byte[] body;
  private final RequestMemory memory;

  ApiRequest(
      RoutingContext context,
      AccessControl access,
      Principal principal,
      byte[] body,
      RequestMemory memory) {
    this.context = context;
    this.access = access;
    this.principal = principal;
    this.body = body;
    this.memory = memory;
  }

  public RequestMemory getMemory() {
    return memory;
  }

  /** Returns whether no other request can use the connection until this one is answered. */
  public boolean occupiesConnection() {
    return context.request().version() != HttpVersion.HTTP_2;
  }

  /** {@code listener} runs when the reply has ended or the client has disconnected. */
  public void addEndListener(Runnable listener) {
    context.addEndHandler(_ -> listener.run());
  }

  /** Throws if the request's token has been revoked or changed since its authorization. */
  public void checkToken() {
    if (!access.createRevocationCheck(context.request(), principal).getAsBoolean()) {
      throw new ApiException(ErrorCode.UNAUTHENTICATED, "The token was revoked");
    }
  }

  public void putReplyHeader(String name, String value) {
    context.response().putHeader(name, value);
  }

  public Principal getPrincipal() {
    return principal;
  }

  public Attribution createAttribution(String reason) {
    return Attribution.newBuilder().setActor(principal.name()).setReason(reason).build();
  }

  /** Returns an ID or name in the path, or the empty string if the route has no such parameter. */
  public String getPathParameter(String name) {
    String value = requireNonNullElse(context.pathParam(name), "");
    String taskId = name.equals("id") ? RunIds.parseTaskId(value) : value;
    ApiException.checkNameLength(name, taskId);
    ApiException.checkNameLength(name, value.substring(taskId.length()));
    return value;
  }

  /** Returns the empty string for an absent header. */
  public String getHeader(String name) {
    return requireNonNullElse(context.request().getHeader(name), "");
  }

  /** Gives equal commands the same request ID if their requests have the same Baton-Request-Id. */
  public Command.Builder addRequestId(Command.Builder command) {
    String header = getHeader("Baton-Request-Id");
    return header.isEmpty()
        ? command
        : command.setRequestId(
            Hashing.sha256()
                .newHasher()
                .putBytes(command.build().toByteArray())
                .putString(header, UTF_8)
                .hash()
                .asLong());
  }

  /** Refuses other query parameters, because a misspelled filter would match everything. */
  public void checkQueryNames(List<String> expectedNames) {
    for (String name : context.queryParams().names()) {
      if (!expectedNames.contains(name)) {
        throw ApiException.rejectRequest(
            "Unknown query parameter '%s', expected one of %s".formatted(name, expectedNames));
      }
    }
  }

  public List<String> getQueryValues(String name) {
    return context.queryParam(name);
  }

  /** An empty value counts as absent. */
  public String getQueryValue(String name, String defaultValue) {
    String result = "";
    for (String value : getQueryValues(name)) {
      if (!result.isEmpty() && !value.isEmpty()) {
        throw ApiException.rejectRequest("Query parameter '%s' is repeated".formatted(name));
      }
      result = value.isEmpty() ? result : value;
    }
    return result.isEmpty() ? defaultValue : result;
  }

  /**
   * Returns the value of a query parameter that is one of {@code choices}; by default the first.
   */
  public String getQueryChoice(String name, List<String> choices) {
    String value = getQueryValue(name, choices.getFirst());
    if (!choices.contains(value)) {
      throw rejectChoice(name, value, choices);
    }
    return value;
  }

  /** Returns a boolean query parameter that is true by default. */
  public boolean isEnabled(String name) {
    return Boolean.parseBoolean(getQueryChoice(name, List.of("true", "false")));
  }

  public boolean includesPayloads() {
    return isEnabled("include_payloads") && principal.mayReadPayloads();
  }

  /** Parses a body that is any JSON value. */
  public JsonPayload parsePayload() {
    return JsonBody.parsePayload(body);
  }

  /** Parses a body that is empty, or an object with no other fields than {@code fieldNames}. */
  public JsonBody parseFields(List<String> fieldNames) {
    return JsonBody.parseFields(body, fieldNames);
  }

  public static <E extends Enum<E>> E parseConstant(String name, String text, EnumNames<E> names) {
    E constant = names.findConstant(text);
    if (constant == null) {
      throw rejectChoice(name, text, names.listNames());
    }
    return constant;
  }

  public static Duration parseDuration(String name, String text) {
    try {
      return Durations.parseDuration(text);
    } catch (IllegalArgumentException e) {
      throw ApiException.rejectRequest(name + ": " + e.getMessage());
    }
  }

  public static int parseInteger(String name, String text, int minimum, int maximum) {
    Integer value = Ints.tryParse(text);
    if (value == null || value < minimum || value > maximum) {
      throw ApiException.rejectRequest(
          "%s=%s must be an integer from %d to %d".formatted(name, text, minimum, maximum));
    }
    return value;
  }

  public static ApiException rejectChoice(String name, String value, Collection<String> choices) {
    return ApiException.rejectRequest("%s=%s must be one of %s".formatted(name, value, choices));
  }
}
