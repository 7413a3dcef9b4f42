package dev.baton.gateway.config;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a request carries its effect key: in a header, at one location in the body, or in both.
 *
 * @param jsonPointer a member that is added to a JSON object body
 * @param formField a field that is appended to a form body
 * @param bodyPlaceholder text that the key replaces in a body of any type, such as XML
 */
public record IdempotencyKeyConfig(
    @Nullable String header,
    @Nullable String jsonPointer,
    @Nullable String formField,
    @Nullable String bodyPlaceholder) {
  static final IdempotencyKeyConfig DEFAULT =
      new IdempotencyKeyConfig("Idempotency-Key", null, null, null);

  public IdempotencyKeyConfig {
    List<String> bodyLocations =
        Stream.of(jsonPointer, formField, bodyPlaceholder).filter(Objects::nonNull).toList();
    checkArgument(
        header != null || !bodyLocations.isEmpty(),
        "idempotency_key needs header, json_pointer, form_field or body_placeholder");
    checkArgument(
        bodyLocations.size() <= 1 && !bodyLocations.contains(""),
        "idempotency_key takes one non-empty value for json_pointer, form_field or body_placeholder, but has %s",
        bodyLocations);
    ConfigChecks.checkHeaderName("idempotency_key.header", header);
    if (jsonPointer != null) {
      ConfigChecks.checkJsonPointer("idempotency_key.json_pointer", jsonPointer);
    }
  }
}
