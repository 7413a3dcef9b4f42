package dev.baton.server.config;

import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.exc.InvalidNullException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import com.google.common.base.Ascii;
import com.google.common.base.CaseFormat;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Throwables;
import java.net.URI;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Restates Jackson's errors in terms of the file's lines and keys. */
final class BindingErrors {
  private BindingErrors() {}

  static ConfigException translateError(YamlDocument document, JsonMappingException error) {
    List<String> keyPath =
        error.getPath().stream()
            .map(step -> Objects.toString(step.getFieldName(), String.valueOf(step.getIndex())))
            .toList();
    JsonNode value = document.getRoot();
    for (String key : keyPath) {
      value = value.isArray() ? value.path(Integer.parseInt(key)) : value.path(key);
    }
    String cause = String.valueOf(Throwables.getRootCause(error).getMessage());
    return switch (error) {
      case UnrecognizedPropertyException unknown ->
          rejectUnknownKey(document, keyPath, unknown.getReferringClass());
      case ValueInstantiationException invalid ->
          rejectRecord(document, keyPath, value, invalid.getType().getRawClass(), cause);
      case InvalidNullException _ -> document.createError(keyPath, "a value is required");
      case MismatchedInputException mismatch when mismatch.getTargetType() != null ->
          document.createError(
              keyPath,
              "expected %s, but found %s"
                  .formatted(describeType(mismatch.getTargetType()), describeValue(value)));
      default -> document.createError(keyPath, cause);
    };
  }

  private static ConfigException rejectRecord(
      YamlDocument document, List<String> keyPath, JsonNode value, Class<?> type, String problem) {
    // Jackson calls the constructor first, so a misspelled key would be reported as a missing one.
    for (Map.Entry<String, JsonNode> entry : value.properties()) {
      if (!listKeys(type).contains(entry.getKey())) {
        return rejectUnknownKey(document, YamlDocument.appendKey(keyPath, entry.getKey()), type);
      }
    }
    // A constructor's message starts with the dotted key that it concerns, which gives the line.
    String firstWord = Splitter.on(CharMatcher.anyOf(" =:")).splitToList(problem).getFirst();
    List<String> locationPath = keyPath;
    for (String key : Splitter.on('.').split(firstWord)) {
      List<String> childPath = YamlDocument.appendKey(locationPath, key);
      if (document.containsKey(childPath)) {
        locationPath = childPath;
      }
    }
    return document.createError(keyPath, locationPath, problem);
  }

  private static ConfigException rejectUnknownKey(
      YamlDocument document, List<String> keyPath, Class<?> type) {
    return document.createError(keyPath, "unknown key, expected one of " + listKeys(type));
  }

  private static List<String> listKeys(Class<?> recordType) {
    return Arrays.stream(recordType.getRecordComponents())
        .map(field -> CaseFormat.LOWER_CAMEL.to(CaseFormat.LOWER_UNDERSCORE, field.getName()))
        .toList();
  }

  private static String describeType(Class<?> type) {
    if (type.isEnum()) {
      return "one of " + Ascii.toLowerCase(Arrays.toString(type.getEnumConstants()));
    }
    if (type.isRecord() || Map.class.isAssignableFrom(type)) {
      return "a mapping";
    }
    if (Collection.class.isAssignableFrom(type)) {
      return "a list";
    }
    if (type == Integer.class || type == Long.class) {
      return "an integer";
    }
    if (type == Double.class) {
      return "a number";
    }
    return type == URI.class ? "a URL" : "a single value";
  }

  private static String describeValue(JsonNode value) {
    return switch (value.getNodeType()) {
      case OBJECT -> "a mapping";
      case ARRAY -> "a list";
      default -> "'" + value.asText() + "'";
    };
  }
}
