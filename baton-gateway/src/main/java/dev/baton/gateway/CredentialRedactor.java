package dev.baton.gateway;

import static dev.baton.gateway.Credential.Certainty.AMBIGUOUS;
import static dev.baton.gateway.Credential.Certainty.PROBABLE;
import static dev.baton.gateway.Credential.Certainty.UNAMBIGUOUS;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.Comparators;
import com.google.common.io.BaseEncoding;
import com.google.protobuf.ByteString;
import dev.baton.gateway.Credential.Certainty;
import dev.baton.gateway.config.ProviderConfig;
import dev.baton.gateway.spi.OutboundRequest;
import dev.baton.protocol.ProviderResponse;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Masks the credentials that a provider echoes, in the response that is saved after classification.
 * Tasks consume that response, so a value that can be ordinary data is masked only where the reply
 * labels it as a credential.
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
    config.headers().forEach((name, value) -> addHeader(name, value, AMBIGUOUS, knownCredentials));
    if (config.oauth2() != null) {
      addValue(config.oauth2().clientSecret(), UNAMBIGUOUS, null, knownCredentials);
    }
    if (config.plugin() != null) {
      config
          .plugin()
          .settings()
          .forEach((name, value) -> addParameter(name, value, AMBIGUOUS, knownCredentials));
    }
    if (config.statusQuery() != null) {
      addQueryParameters(config.statusQuery().path(), "", AMBIGUOUS, knownCredentials);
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
                addHeader(name, value, PROBABLE, credentials);
              }
            });
    if (!authenticatedRequest.target().equals(request.target())) {
      addQueryParameters(authenticatedRequest.target(), request.target(), PROBABLE, credentials);
    }
    credentials.addAll(knownCredentials);
    return new CredentialRedactor(credentials);
  }

  ProviderResponse redactResponse(ProviderResponse response, boolean isSuccessful) {
    if (knownCredentials.isEmpty()) {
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

  private String maskText(String text, boolean isSuccessful) {
    String maskedText = text;
    for (Credential credential : knownCredentials) {
      maskedText = credential.maskOccurrences(maskedText, isSuccessful);
    }
    return maskedText;
  }

  /** Adds the value without its scheme, and each secret part of it. */
  private static void addHeader(
      String name, String value, Certainty minimum, List<Credential> credentials) {
    if (!CREDENTIAL_NAME.matcher(name).matches()) {
      return;
    }
    Matcher matcher = SCHEME_AND_VALUE.matcher(value);
    boolean hasScheme = matcher.matches();
    String secret = hasScheme ? matcher.group(2) : value;
    Certainty certainty =
        AUTHORIZATION_HEADER.matcher(name).matches()
            ? UNAMBIGUOUS
            : assessCertainty(name, secret, minimum);
    addValue(
        secret.length() < Credential.MIN_LENGTH ? value : secret, certainty, name, credentials);
    if (hasScheme && matcher.group(1).equalsIgnoreCase("Basic")) {
      addBasicPassword(secret, credentials);
    }
    for (String parameter : PARAMETER_SPLITTER.split(secret)) {
      int separatorIndex = parameter.indexOf('=');
      if (separatorIndex > 0) {
        addParameter(
            parameter.substring(0, separatorIndex),
            CharMatcher.is('"').trimFrom(parameter.substring(separatorIndex + 1)),
            Comparators.min(certainty, PROBABLE),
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
          .ifPresent(secret -> addValue(secret, UNAMBIGUOUS, null, credentials));
    }
  }

  private static void addQueryParameters(
      String target, String originalTarget, Certainty minimum, List<Credential> credentials) {
    try {
      Map<String, List<String>> originals = new QueryStringDecoder(originalTarget).parameters();
      new QueryStringDecoder(target)
          .parameters()
          .forEach(
              (name, values) -> {
                if (!values.equals(originals.get(name))) {
                  values.forEach(value -> addParameter(name, value, minimum, credentials));
                }
              });
    } catch (IllegalArgumentException _) {
      // A malformed percent escape leaves the parameters unknown, so the whole query is secret.
      addValue(target.substring(target.indexOf('?') + 1), PROBABLE, null, credentials);
    }
  }

  /** Unlike a header's name, a name such as account_key can also be that of a reply's field. */
  private static void addParameter(
      String name, String value, Certainty minimum, List<Credential> credentials) {
    if (CREDENTIAL_NAME.matcher(name).matches()) {
      String echoName = UNAMBIGUOUS_NAME.matcher(name).matches() ? name : null;
      addValue(value, assessCertainty(name, value, minimum), echoName, credentials);
    }
  }

  private static Certainty assessCertainty(String name, String value, Certainty minimum) {
    if (UNAMBIGUOUS_NAME.matcher(name).matches()) {
      return value.length() >= MIN_UNAMBIGUOUS_LENGTH ? UNAMBIGUOUS : PROBABLE;
    }
    return Ascii.toLowerCase(name).endsWith("key") ? minimum : PROBABLE;
  }

  private static void addValue(
      String value, Certainty certainty, @Nullable String echoName, List<Credential> credentials) {
    if (Credential.canBeSecret(value)) {
      credentials.add(new Credential(value, certainty, echoName));
    }
  }
}
