package dev.baton.protocol.json;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.exc.InputCoercionException;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.exc.InvalidDefinitionException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import com.google.common.base.Throwables;
import java.util.List;
import java.util.stream.Collectors;

/** Describes Jackson's exceptions from their types and fields, without any text of the document. */
final class JsonFailures {
  private static final ObjectMapper INTROSPECTOR = new ObjectMapper();

  /** The beginnings of syntax errors' messages, which continue with a quotation. */
  private static final List<String> SYNTAX_ERRORS =
      List.of(
          "Duplicate field",
          "Illegal unquoted character",
          "Invalid numeric value",
          "Invalid UTF-8",
          "Non-standard token",
          "Unexpected character",
          "Unexpected close marker",
          "Unexpected end-of-input",
          "Unrecognized character escape",
          "Unrecognized token",
          ExactNumberParser.EXPONENT_ERROR);

  private JsonFailures() {}

  static String describeFailure(Exception failure) {
    var description = new StringBuilder(describeCause(failure));
    if (failure instanceof JsonMappingException mapping && !mapping.getPath().isEmpty()) {
      description.append(
          mapping.getPath().stream()
              .map(JsonFailures::formatSegment)
              .collect(Collectors.joining("/", " at /", "")));
    }
    JsonLocation location =
        failure instanceof JsonProcessingException processing ? processing.getLocation() : null;
    if (location != null) {
      description.append(
          " (line %d, column %d)".formatted(location.getLineNr(), location.getColumnNr()));
    }
    return description.toString();
  }

  private static String describeCause(Throwable failure) {
    return switch (failure) {
      // Its message holds only a length or depth, and the limit.
      case StreamConstraintsException e -> e.getOriginalMessage();
      case InputCoercionException e ->
          "The number is out of range for " + e.getTargetType().getName();
      case JsonParseException e ->
          SYNTAX_ERRORS.stream()
              .filter(String.valueOf(e.getOriginalMessage())::startsWith)
              .findFirst()
              .orElse("Malformed JSON");
      case MismatchedInputException e when e.getTargetType() != null ->
          "Expected one value of type " + e.getTargetType().getName();
      case InvalidDefinitionException e when e.getType() != null ->
          "Jackson has no mapping for type " + e.getType().toCanonical();
      case ValueInstantiationException e when e.getType() != null ->
          "The constructor of %s threw %s"
              .formatted(
                  e.getType().toCanonical(), Throwables.getRootCause(e).getClass().getName());
      case JsonMappingException e when e.getCause() != null -> describeCause(e.getCause());
      default -> "The mapping failed with " + failure.getClass().getName();
    };
  }

  /** A name that no class declares, such as a map's key, is a value of the document. */
  private static String formatSegment(JsonMappingException.Reference reference) {
    String name = reference.getFieldName();
    if (name == null) {
      return reference.getIndex() < 0 ? "*" : Integer.toString(reference.getIndex());
    }
    Object parent = reference.getFrom();
    return parent != null
            && isDeclaredProperty(parent instanceof Class<?> type ? type : parent.getClass(), name)
        ? name
        : "*";
  }

  private static boolean isDeclaredProperty(Class<?> type, String name) {
    return INTROSPECTOR
        .getDeserializationConfig()
        .introspect(INTROSPECTOR.constructType(type))
        .findProperties()
        .stream()
        .anyMatch(property -> property.getName().equals(name));
  }
}
