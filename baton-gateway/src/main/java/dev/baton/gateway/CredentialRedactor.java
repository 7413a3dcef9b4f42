package dev.baton.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.io.BaseEncoding;
import com.google.protobuf.ByteString;
import dev.baton.gateway.config.ProviderConfig;
import dev.baton.gateway.spi.OutboundRequest;
import dev.baton.protocol.ProviderResponse;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Masks the credentials that a provider echoes, in the response that is saved after classification.
 * Tasks consume a successful response, so only unambiguous credentials are masked there. In a
 * decline, every value whose name matches {@code CREDENTIAL_NAME} is masked.
 */
final class CredentialRedactor {
  private static final Pattern CREDENTIAL_NAME =
      Pattern.compile(
          "(?i).*(auth|authorization|cookie|credentials?|key|password|secret|session|signature|token)");
  private static final Pattern AUTHORIZATION_HEADER = Pattern.compile("(?i)(proxy-)?authorization");
  private static final Pattern UNAMBIGUOUS_NAME =
      Pattern.compile(
          "(?i).*(authorization|cookie|password|secret|signature"
              + "|(access|api|auth|private|secret|security|subscription)[-_]?(key|token))");
  private static final int MIN_UNAMBIGUOUS_LENGTH = 16;
  private static final Pattern SCHEME_AND_VALUE = Pattern.compile("(\\w+) +(.+)");
  private static final Splitter PARAMETER_SPLITTER =
      Splitter.on(CharMatcher.anyOf(",;")).trimResults();

  private final List<Credential> knownCredentials = new ArrayList<>();

  CredentialRedactor(ProviderConfig config) {
    config.headers().forEach((name, value) -> addHeader(name, value, knownCredentials));
    if (config.oauth2() != null) {
      addValue(config.oauth2().clientSecret(), /* isUnambiguous= */ true, knownCredentials);
    }
    if (config.plugin() != null) {
      config
          .plugin()
          .settings()
          .forEach((name, value) -> addParameter(name, value, knownCredentials));
    }
    if (config.statusQuery() != null) {
      addQueryParameters(config.statusQuery().path(), "", knownCredentials);
    }
  }

  private CredentialRedactor(List<Credential> credentials) {
    knownCredentials.addAll(credentials);
  }

  /** Returns a redactor that also masks what an authenticator added to {@code request}. */
  CredentialRedactor withRequestCredentials(
      OutboundRequest request, OutboundRequest authenticatedRequest) {
    List<Credential> credentials = new ArrayList<>();
    authenticatedRequest
        .headers()
        .forEach(
            (name, value) -> {
              if (!request.headers().containsValue(value)) {
                addHeader(name, value, credentials);
              }
            });
    if (!authenticatedRequest.target().equals(request.target())) {
      addQueryParameters(authenticatedRequest.target(), request.target(), credentials);
    }
    credentials.addAll(knownCredentials);
    return new CredentialRedactor(credentials);
  }

  ProviderResponse redactResponse(ProviderResponse response, boolean isSuccessful) {
    List<Credential> credentials =
        knownCredentials.stream()
            .filter(credential -> !isSuccessful || credential.isUnambiguous())
            .toList();
    if (credentials.isEmpty()) {
      return response;
    }
    // ISO 8859-1 maps bytes to characters one to one, so the rest of the body is unchanged.
    String body = response.getBody().toString(ISO_8859_1);
    String maskedBody = maskText(body, credentials);
    return response.toBuilder()
        .setContentType(maskText(response.getContentType(), credentials))
        .setBody(
            maskedBody.equals(body)
                ? response.getBody()
                : ByteString.copyFrom(maskedBody, ISO_8859_1))
        .build();
  }

  private static String maskText(String text, List<Credential> credentials) {
    String maskedText = text;
    for (Credential credential : credentials) {
      maskedText = credential.maskOccurrences(maskedText);
    }
    return maskedText;
  }

  /** Adds the value without its scheme, and each secret part of it. */
  private static void addHeader(String name, String value, List<Credential> credentials) {
    if (!CREDENTIAL_NAME.matcher(name).matches()) {
      return;
    }
    Matcher matcher = SCHEME_AND_VALUE.matcher(value);
    boolean hasScheme = matcher.matches();
    String secret = hasScheme ? matcher.group(2) : value;
    addValue(
        secret.length() < Credential.MIN_LENGTH ? value : secret,
        AUTHORIZATION_HEADER.matcher(name).matches() || isUnambiguous(name, secret),
        credentials);
    if (hasScheme && matcher.group(1).equalsIgnoreCase("Basic")) {
      addBasicPassword(secret, credentials);
    }
    for (String parameter : PARAMETER_SPLITTER.split(secret)) {
      int separatorIndex = parameter.indexOf('=');
      if (separatorIndex > 0) {
        addParameter(
            parameter.substring(0, separatorIndex),
            CharMatcher.is('"').trimFrom(parameter.substring(separatorIndex + 1)),
            credentials);
      }
    }
  }

  /** Without a password, the user name is an API key. */
  private static void addBasicPassword(String encoded, List<Credential> credentials) {
    if (BaseEncoding.base64().canDecode(encoded)) {
      String userAndPassword = new String(BaseEncoding.base64().decode(encoded), UTF_8);
      Splitter.on(':')
          .limit(2)
          .splitToStream(userAndPassword)
          .filter(part -> !part.isEmpty())
          .reduce((_, password) -> password)
          .ifPresent(secret -> addValue(secret, /* isUnambiguous= */ true, credentials));
    }
  }

  private static void addQueryParameters(
      String target, String originalTarget, List<Credential> credentials) {
    try {
      Map<String, List<String>> originals = new QueryStringDecoder(originalTarget).parameters();
      new QueryStringDecoder(target)
          .parameters()
          .forEach(
              (name, values) -> {
                if (!values.equals(originals.get(name))) {
                  values.forEach(value -> addParameter(name, value, credentials));
                }
              });
    } catch (IllegalArgumentException _) {
      // A malformed percent escape leaves the parameters unknown, so the whole query is secret.
      addValue(target.substring(target.indexOf('?') + 1), /* isUnambiguous= */ false, credentials);
    }
  }

  private static void addParameter(String name, String value, List<Credential> credentials) {
    if (CREDENTIAL_NAME.matcher(name).matches()) {
      addValue(value, isUnambiguous(name, value), credentials);
    }
  }

  private static boolean isUnambiguous(String name, String value) {
    return value.length() >= MIN_UNAMBIGUOUS_LENGTH && UNAMBIGUOUS_NAME.matcher(name).matches();
  }

  private static void addValue(String value, boolean isUnambiguous, List<Credential> credentials) {
    if (Credential.canBeSecret(value)) {
      credentials.add(new Credential(value, isUnambiguous));
    }
  }
}
