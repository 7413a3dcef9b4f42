package dev.baton.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multimaps;
import com.google.common.io.BaseEncoding;
import com.google.protobuf.ByteString;
import dev.baton.gateway.config.ProviderConfig;
import dev.baton.gateway.config.StatusQueryConfig;
import dev.baton.gateway.spi.OutboundRequest;
import dev.baton.protocol.ProviderResponse;
import java.net.URLDecoder;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Masks the secrets that a provider echoes, in the response that is saved after classification.
 * Tasks consume that response, so no other value is changed.
 */
final class CredentialRedactor {
  private static final Pattern ANY_SCHEME = Pattern.compile("([\\w-]+) +(.+)");
  private static final Pattern STANDARD_SCHEME = Pattern.compile("(?i)(Basic|Bearer) +(.+)");
  private static final Splitter PARAMETER_SPLITTER =
      Splitter.on(CharMatcher.anyOf(",;")).trimResults();

  private final SecretNames secretNames;
  // The longest is first, because it can contain another.
  private final List<Credential> credentials;

  /** Throws IllegalArgumentException if {@code secret_names} has a name that nothing can have. */
  static CredentialRedactor createRedactor(ProviderConfig config) {
    var secretNames = new SecretNames(config.secretNames());
    ListMultimap<String, String> settings = parseHeaders(config.headers(), secretNames);
    if (config.plugin() != null) {
      config.plugin().settings().forEach(settings::put);
    }
    if (config.statusQuery() != null) {
      settings.putAll(
          Multimaps.filterValues(
              parseQuery(config.statusQuery().path()),
              value -> !value.contains(StatusQueryConfig.KEY_PLACEHOLDER)));
    }
    secretNames.checkSettingNames(config, settings.keySet());
    if (config.oauth2() != null) {
      settings.put("client_secret", config.oauth2().clientSecret());
    }
    return new CredentialRedactor(secretNames, settings, List.of());
  }

  private CredentialRedactor(
      SecretNames secretNames, Multimap<String, String> values, List<Credential> inherited) {
    this.secretNames = secretNames;
    credentials =
        Stream.concat(
                values.entries().stream()
                    .filter(entry -> secretNames.isSecret(entry.getKey(), entry.getValue()))
                    .map(entry -> new Credential(entry.getValue())),
                inherited.stream())
            .sorted(Comparator.comparingInt(Credential::getLength).reversed())
            .toList();
  }

  /**
   * Returns a redactor that also masks the secrets that an authenticator added to {@code request}.
   */
  CredentialRedactor withRequestCredentials(
      OutboundRequest request, OutboundRequest authenticatedRequest) {
    ListMultimap<String, String> added =
        parseHeaders(
            Maps.filterValues(
                authenticatedRequest.headers(), value -> !request.headers().containsValue(value)),
            secretNames);
    if (!authenticatedRequest.target().equals(request.target())) {
      added.putAll(parseQuery(authenticatedRequest.target()));
      parseQuery(request.target()).forEach(added::remove);
    }
    return new CredentialRedactor(secretNames, added, credentials);
  }

  ProviderResponse redactResponse(ProviderResponse response) {
    if (credentials.isEmpty()) {
      return response;
    }
    // ISO 8859-1 maps bytes to characters one to one, so the rest of the body is unchanged.
    String body = response.getBody().toString(ISO_8859_1);
    String maskedBody = maskText(body);
    ProviderResponse.Builder masked = response.toBuilder();
    masked.getHeadersBuilderList().forEach(header -> header.setValue(maskText(header.getValue())));
    return masked
        .setContentType(maskText(response.getContentType()))
        .setBody(
            maskedBody.equals(body)
                ? response.getBody()
                : ByteString.copyFrom(maskedBody, ISO_8859_1))
        .build();
  }

  private String maskText(String text) {
    String maskedText = text;
    for (Credential credential : credentials) {
      maskedText = credential.maskOccurrences(maskedText);
    }
    return maskedText;
  }

  /** Returns each value without its scheme, and the parts of a secret one, by name. */
  private static ListMultimap<String, String> parseHeaders(
      Map<String, String> headers, SecretNames secretNames) {
    ListMultimap<String, String> values = ArrayListMultimap.create();
    headers.forEach(
        (name, value) -> {
          Matcher scheme =
              (Ascii.toLowerCase(name).endsWith("authorization") ? ANY_SCHEME : STANDARD_SCHEME)
                  .matcher(value);
          String content = scheme.matches() ? scheme.group(2) : value;
          values.put(name, content);
          if (!secretNames.isSecret(name, content)) {
            return;
          }
          if (scheme.matches() && scheme.group(1).equalsIgnoreCase("Basic")) {
            findBasicPassword(content).ifPresent(password -> values.put(name, password));
          }
          putParameters(PARAMETER_SPLITTER.split(content), CharMatcher.is('"')::trimFrom, values);
        });
    return values;
  }

  /** Without a password, the user name is an API key. */
  private static Optional<String> findBasicPassword(String encoded) {
    if (!BaseEncoding.base64().canDecode(encoded)) {
      return Optional.empty();
    }
    return Splitter.on(':')
        .limit(2)
        .splitToStream(new String(BaseEncoding.base64().decode(encoded), UTF_8))
        .filter(part -> !part.isEmpty())
        .reduce((_, password) -> password);
  }

  private static ListMultimap<String, String> parseQuery(String target) {
    ListMultimap<String, String> values = ArrayListMultimap.create();
    int queryIndex = target.indexOf('?');
    if (queryIndex >= 0) {
      putParameters(
          Splitter.on('&').split(target.substring(queryIndex + 1)),
          CredentialRedactor::decodeValue,
          values);
    }
    return values;
  }

  private static String decodeValue(String value) {
    try {
      return URLDecoder.decode(value, UTF_8);
    } catch (IllegalArgumentException _) {
      return value; // A malformed percent escape is sent as it is.
    }
  }

  private static void putParameters(
      Iterable<String> parameters, UnaryOperator<String> decoder, Multimap<String, String> values) {
    for (String parameter : parameters) {
      int separatorIndex = parameter.indexOf('=');
      if (separatorIndex > 0) {
        values.put(
            parameter.substring(0, separatorIndex),
            decoder.apply(parameter.substring(separatorIndex + 1)));
      }
    }
  }
}
