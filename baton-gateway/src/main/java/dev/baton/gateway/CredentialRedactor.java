package dev.baton.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.io.BaseEncoding;
import com.google.protobuf.ByteString;
import dev.baton.gateway.config.HttpSyntax;
import dev.baton.gateway.config.ProviderConfig;
import dev.baton.gateway.config.StatusQueryConfig;
import dev.baton.gateway.spi.OutboundRequest;
import dev.baton.protocol.ProviderResponse;
import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Masks the secrets that a provider echoes, in the response that is saved after classification.
 * Tasks consume that response, so no other value is changed.
 */
final class CredentialRedactor {
  private static final Pattern SCHEME_AND_VALUE = Pattern.compile("([\\w-]+) +(.+)");
  private static final Splitter PARAMETER_SPLITTER =
      Splitter.on(CharMatcher.anyOf(",;")).trimResults();

  enum Source {
    CONFIGURATION,
    /** An authenticator has added it, or it is a part of a credential header. */
    AUTHENTICATION
  }

  /** A header, a parameter or a plug-in's setting. */
  record Setting(String name, String value, boolean isHeader, Source source) {}

  private final SecretNames secretNames;
  // The longest is first, because it can contain another.
  private final List<Credential> credentials = new ArrayList<>();
  private final List<SuspectedCredential> suspectedCredentials = new ArrayList<>();

  /** Throws IllegalArgumentException if {@code secret_names} has a name that nothing can have. */
  CredentialRedactor(ProviderConfig config) {
    secretNames = new SecretNames(config.secretNames());
    List<Setting> settings = parseHeaders(config.headers(), Source.CONFIGURATION);
    if (config.plugin() != null) {
      config
          .plugin()
          .settings()
          .forEach(
              (name, value) ->
                  settings.add(
                      new Setting(name, value, /* isHeader= */ false, Source.CONFIGURATION)));
    }
    if (config.statusQuery() != null) {
      parseQuery(config.statusQuery().path(), Source.CONFIGURATION).stream()
          .filter(setting -> !setting.value().contains(StatusQueryConfig.KEY_PLACEHOLDER))
          .forEach(settings::add);
    }
    secretNames.checkSettingNames(config, Lists.transform(settings, Setting::name));
    if (config.oauth2() != null) {
      settings.add(
          new Setting(
              "client_secret",
              config.oauth2().clientSecret(),
              /* isHeader= */ false,
              Source.CONFIGURATION));
    }
    addCredentials(settings);
  }

  private CredentialRedactor(CredentialRedactor parent, List<Setting> addedSettings) {
    secretNames = parent.secretNames;
    credentials.addAll(parent.credentials);
    suspectedCredentials.addAll(parent.suspectedCredentials);
    addCredentials(addedSettings);
  }

  /** Returns a redactor that also masks what an authenticator added to {@code request}. */
  CredentialRedactor withRequestCredentials(
      OutboundRequest request, OutboundRequest authenticatedRequest) {
    List<Setting> added =
        parseHeaders(
            Maps.filterValues(
                authenticatedRequest.headers(), value -> !request.headers().containsValue(value)),
            Source.AUTHENTICATION);
    if (!authenticatedRequest.target().equals(request.target())) {
      added.addAll(parseQuery(authenticatedRequest.target(), Source.AUTHENTICATION));
      added.removeAll(parseQuery(request.target(), Source.AUTHENTICATION));
    }
    return new CredentialRedactor(this, added);
  }

  ProviderResponse redactResponse(ProviderResponse response, boolean isSuccessful) {
    if (credentials.isEmpty() && suspectedCredentials.isEmpty()) {
      return response;
    }
    // ISO 8859-1 maps bytes to characters one to one, so the rest of the body is unchanged.
    String body = response.getBody().toString(ISO_8859_1);
    String maskedBody = maskText(body, isSuccessful);
    ProviderResponse.Builder masked = response.toBuilder();
    masked
        .getHeadersBuilderList()
        .forEach(header -> header.setValue(maskText(header.getValue(), isSuccessful)));
    return masked
        .setContentType(maskText(response.getContentType(), isSuccessful))
        .setBody(
            maskedBody.equals(body)
                ? response.getBody()
                : ByteString.copyFrom(maskedBody, ISO_8859_1))
        .build();
  }

  private void addCredentials(List<Setting> settings) {
    for (Setting setting : settings) {
      if (secretNames.isSecret(setting.name(), setting.value())) {
        credentials.add(new Credential(setting.value()));
      } else if (secretNames.isSuspected(setting.name())
          && SuspectedCredential.canBeSecret(setting.value())) {
        suspectedCredentials.add(new SuspectedCredential(setting));
      }
    }
    credentials.sort(Comparator.comparingInt(Credential::getLength).reversed());
  }

  private String maskText(String text, boolean isSuccessful) {
    String maskedText = text;
    for (Credential credential : credentials) {
      maskedText = credential.maskOccurrences(maskedText);
    }
    for (SuspectedCredential credential : suspectedCredentials) {
      maskedText = credential.maskOccurrences(maskedText, isSuccessful);
    }
    return maskedText;
  }

  private List<Setting> parseHeaders(Map<String, String> headers, Source source) {
    List<Setting> settings = new ArrayList<>();
    headers.forEach((name, value) -> parseHeader(name, value, source, settings));
    return settings;
  }

  /** Adds the value without its scheme, and the parts of a credential. */
  private void parseHeader(String name, String value, Source source, List<Setting> settings) {
    Matcher scheme = SCHEME_AND_VALUE.matcher(value);
    boolean hasScheme =
        scheme.matches()
            && (Ascii.toLowerCase(name).endsWith("authorization")
                || scheme.group(2).length() >= Credential.MIN_SUBSTRING_LENGTH);
    String content = hasScheme ? scheme.group(2) : value;
    settings.add(new Setting(name, content, /* isHeader= */ true, source));
    if (!secretNames.isSecret(name, content) && !secretNames.isSuspected(name)) {
      return;
    }
    if (hasScheme && scheme.group(1).equalsIgnoreCase("Basic")) {
      findBasicPassword(content)
          .ifPresent(
              password ->
                  settings.add(new Setting("password", password, /* isHeader= */ false, source)));
    }
    settings.addAll(
        parseParameters(
            PARAMETER_SPLITTER.split(content),
            CharMatcher.is('"')::trimFrom,
            Source.AUTHENTICATION));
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

  private static List<Setting> parseQuery(String target, Source source) {
    String query = target.substring(HttpSyntax.removeQuery(target).length());
    return parseParameters(
        Splitter.on(CharMatcher.anyOf("?&;")).split(query),
        CredentialRedactor::decodeValue,
        source);
  }

  private static String decodeValue(String value) {
    try {
      return URLDecoder.decode(value, UTF_8);
    } catch (IllegalArgumentException _) {
      return value; // A malformed percent escape is sent as it is.
    }
  }

  private static List<Setting> parseParameters(
      Iterable<String> parameters, UnaryOperator<String> decoder, Source source) {
    List<Setting> settings = new ArrayList<>();
    for (String parameter : parameters) {
      int separatorIndex = parameter.indexOf('=');
      if (separatorIndex > 0) {
        String value = decoder.apply(parameter.substring(separatorIndex + 1));
        settings.add(
            new Setting(
                parameter.substring(0, separatorIndex), value, /* isHeader= */ false, source));
      }
    }
    return settings;
  }
}
