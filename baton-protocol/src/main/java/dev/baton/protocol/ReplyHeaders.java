package dev.baton.protocol;

import com.google.common.base.Utf8;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Selects the headers of a provider's reply that the journal saves: only those that are named. */
public final class ReplyHeaders {
  public static final int MAX_NAME_COUNT = 8;
  public static final int MAX_VALUE_BYTES = 4 << 10;

  private static final Pattern NAME = Pattern.compile("[a-z0-9._-]{1,128}");
  private static final Pattern SECRET_NAME =
      Pattern.compile(
          ".*(authenticat|cookie|credential|jwt|password|secret|session).*"
              + "|.*(auth|authorization|key|signature|token)");

  private ReplyHeaders() {}

  /** Returns why the headers with these lower-case {@code names} cannot be saved, or null. */
  public static @Nullable String findError(List<String> names) {
    if (names.size() > MAX_NAME_COUNT) {
      return "%d reply headers exceed the limit of %d".formatted(names.size(), MAX_NAME_COUNT);
    }
    for (String name : names) {
      if (!NAME.matcher(name).matches()) {
        return "A reply header's name must match " + NAME;
      }
      if (SECRET_NAME.matcher(name).matches()) {
        return "Reply header \"%s\" may hold a credential, and cannot be journaled".formatted(name);
      }
    }
    return null;
  }

  public static Map<String, String> convertToMap(ProviderResponse response) {
    return response.getHeadersList().stream()
        .collect(
            Collectors.toUnmodifiableMap(
                Header::getName, Header::getValue, (first, repeated) -> first));
  }

  /** Omits a value over {@link #MAX_VALUE_BYTES}, because a truncated one would look valid. */
  public static List<Header> selectHeaders(
      ProviderRequest request, Map<String, String> valuesByName) {
    return request.getReplyHeaderNamesList().stream()
        .<Header>mapMulti(
            (name, headers) -> {
              String value = valuesByName.get(name);
              if (value != null && Utf8.encodedLength(value) <= MAX_VALUE_BYTES) {
                headers.accept(Header.newBuilder().setName(name).setValue(value).build());
              }
            })
        .toList();
  }
}
