package dev.baton.gateway;

import com.google.common.base.Ascii;
import dev.baton.gateway.CredentialRedactor.Setting;
import dev.baton.gateway.CredentialRedactor.Source;
import java.util.regex.Pattern;

/**
 * A value with an ambiguous name, such as X-Key, of a provider without {@code secret_names}. It can
 * be ordinary data, so it is masked only where that is unlikely.
 */
final class SuspectedCredential {
  /** A short value, or a number of up to 15 digits, is more likely an ID or an amount. */
  private static final Pattern ORDINARY_VALUE = Pattern.compile(".{0,7}|\\d{0,15}");

  private static final Pattern GENERIC_LABEL =
      Pattern.compile(
          "(?i)(auth|authorization|credentials?|key|password|secret|token)(?![a-z_])[^,;/{}\\n]{0,32}\\z");

  private final Setting setting;
  private final Credential credential;

  SuspectedCredential(Setting setting) {
    this.setting = setting;
    credential = new Credential(setting.value());
  }

  static boolean canBeSecret(String value) {
    return !ORDINARY_VALUE.matcher(value).matches();
  }

  String maskOccurrences(String text, boolean isSuccessful) {
    if (isSuccessful) {
      // Unlike a header's name, a name such as account_key can also be that of a reply's field.
      return setting.isHeader() && credential.mayOccurIn(text)
          ? credential.maskLabelledOccurrences(text, compileNameLabel())
          : text;
    }
    boolean mayBeAccountId =
        setting.source() == Source.CONFIGURATION
            && Ascii.toLowerCase(setting.name()).endsWith("key");
    return mayBeAccountId
        ? credential.maskLabelledOccurrences(text, GENERIC_LABEL)
        : credential.maskOccurrences(text);
  }

  /** Matches the name, also in its CGI form, with punctuation and a scheme before the value. */
  private Pattern compileNameLabel() {
    String name = setting.name();
    String names = Pattern.quote(name) + "|" + Pattern.quote("http_" + name.replace('-', '_'));
    return Pattern.compile("(?i)((?<![\\w-])|\\\\n)(" + names + ")\\W{1,8}(\\w+ )?\\z");
  }
}
