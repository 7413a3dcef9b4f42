package dev.baton.gateway;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableSortedSet;
import dev.baton.gateway.config.ProviderConfig;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides by its name whether a header, query parameter or plug-in setting is a secret. */
final class SecretNames {
  private static final Logger logger = LoggerFactory.getLogger(SecretNames.class);

  private static final Pattern STANDARD_NAME =
      Pattern.compile(
          "(?i).*(authorization|cookie|password|secret|session|signature"
              + "|(access|api|auth|private|security|secret|subscription)[-_]?(key|token))");

  /** It can name a secret, or ordinary data such as an account's ID. */
  private static final Pattern AMBIGUOUS_NAME =
      Pattern.compile("(?i).*(auth|credentials?|key|token)");

  /** The value of a switch such as verify_signature, or of an unset variable. */
  private static final Pattern NON_SECRET_VALUE = Pattern.compile("(?i)|true|false");

  private final Set<String> declaredNames;
  private final boolean hasDeclaration;

  SecretNames(@Nullable List<String> declaredNames) {
    hasDeclaration = declaredNames != null;
    this.declaredNames = copyIgnoringCase(requireNonNullElse(declaredNames, List.of()));
  }

  boolean isSecret(String name, String value) {
    return isSecretName(name) && !NON_SECRET_VALUE.matcher(value).matches();
  }

  /** Returns whether only a declaration could tell if the setting is a secret. */
  boolean isSuspected(String name) {
    return !hasDeclaration && !isSecretName(name) && AMBIGUOUS_NAME.matcher(name).matches();
  }

  /** Refuses a misspelled declaration, and warns of a missing one. */
  void checkSettingNames(ProviderConfig config, List<String> settingNames) {
    Set<String> knownNames = copyIgnoringCase(settingNames);
    for (String name : declaredNames) {
      // A plug-in can add headers and query parameters of any name.
      checkArgument(
          config.plugin() != null || knownNames.contains(name),
          "secret_names contains %s, expected a name in headers or in the query of status_query.path",
          name);
    }
    List<String> ambiguousNames = knownNames.stream().filter(this::isSuspected).toList();
    if (!ambiguousNames.isEmpty()) {
      logger.warn(
          "Replies from {} can be saved with an unlabelled echo of the settings {}. List the secret ones in secret_names, or set it to []",
          config.baseUrl(),
          ambiguousNames);
    }
  }

  private boolean isSecretName(String name) {
    return declaredNames.contains(name) || STANDARD_NAME.matcher(name).matches();
  }

  private static Set<String> copyIgnoringCase(Iterable<String> names) {
    return ImmutableSortedSet.copyOf(String.CASE_INSENSITIVE_ORDER, names);
  }
}
