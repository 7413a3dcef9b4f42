package dev.baton.cli.client;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import com.google.common.escape.CharEscaper;
import com.google.common.escape.Escaper;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Prints API documents as JSON, or as text for a terminal. */
public final class Output {
  private static final int COLUMN_GAP = 2;

  /** Control characters, and those that reorder bidirectional text. */
  private static final Escaper UNSAFE_CHARACTER_ESCAPER =
      new CharEscaper() {
        @Override
        protected char @Nullable [] escape(char character) {
          boolean isUnsafe =
              Character.isISOControl(character)
                  || (character >= 0x202A && character <= 0x202E)
                  || (character >= 0x2066 && character <= 0x2069);
          return isUnsafe ? "\\u%04x".formatted((int) character).toCharArray() : null;
        }
      };

  private final PrintWriter standardOutput;
  private final PrintWriter errorOutput;
  private final boolean printsJson;

  Output(PrintWriter standardOutput, PrintWriter errorOutput, boolean printsJson) {
    this.standardOutput = standardOutput;
    this.errorOutput = errorOutput;
    this.printsJson = printsJson;
  }

  /** Keeps users' text from being interpreted by the terminal. */
  public static String escapeText(String text) {
    return UNSAFE_CHARACTER_ESCAPER.escape(text);
  }

  boolean printsJson() {
    return printsJson;
  }

  /** Prints {@code document} on one line under --json, and otherwise calls {@code printText}. */
  void printDocument(JsonNode document, Runnable printText) {
    if (printsJson) {
      printLine(document.toString());
    } else {
      printText.run();
    }
  }

  void printConfirmation(JsonNode document, String message) {
    printDocument(document, () -> printLine(message));
  }

  /** Returns the exit code, which shows whether every shard answered. */
  int printListing(JsonNode listing, String fieldName, List<String> columns) {
    printDocument(listing, () -> printTable(listing.path(fieldName), columns));
    if (listing.hasNonNull("next_page_token")) {
      errorOutput.println("There may be more " + fieldName + ". Raise --limit to list them.");
    }
    if (listing.path("incomplete").asBoolean()) {
      errorOutput.println(
          "The result is incomplete: no answer from shards " + listing.path("unreachable_shards"));
      return ExitCodes.UNAVAILABLE;
    }
    return ExitCodes.SUCCESS;
  }

  void printWarning(String text) {
    errorOutput.println(escapeText(text));
  }

  void printLine(String text) {
    standardOutput.println(escapeText(text));
  }

  /** Prints those of the fields {@code names} that {@code object} has, one on each line. */
  void printFields(JsonNode object, List<String> names) {
    printRows(
        names.stream()
            .filter(name -> !formatValue(object.path(name)).isEmpty())
            .map(name -> List.of(name + ":", formatCell(object.path(name))))
            .toList());
  }

  /** Prints a table after an empty line, unless it has no rows. */
  void printSection(JsonNode objects, List<String> columns) {
    if (!objects.isEmpty()) {
      printLine("");
      printTable(objects, columns);
    }
  }

  /** A column is a path of field names, such as result/outcome, and is headed by the last. */
  void printTable(JsonNode objects, List<String> columns) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(
        Lists.transform(
            columns, column -> Ascii.toUpperCase(column.substring(column.lastIndexOf('/') + 1))));
    for (JsonNode object : objects) {
      rows.add(columns.stream().map(column -> formatCell(object.at("/" + column))).toList());
    }
    printRows(rows);
  }

  static String formatValue(JsonNode value) {
    return switch (value.getNodeType()) {
      case NULL, MISSING -> "";
      case OBJECT, ARRAY -> value.isEmpty() ? "" : value.toString();
      default -> value.asText();
    };
  }

  /** Prints a history event on one line. */
  void printEvent(JsonNode event) {
    List<String> leadingNames = List.of("sequence", "time", "event");
    String details =
        event
            .propertyStream()
            .filter(field -> !leadingNames.contains(field.getKey()))
            .map(field -> Map.entry(field.getKey(), formatValue(field.getValue())))
            .filter(field -> !field.getValue().isEmpty())
            .map(field -> field.getKey() + "=" + field.getValue())
            .collect(joining(" "));
    printLine(
        "%3d  %-24s  %-17s  %s"
            .formatted(
                event.path("sequence").asInt(),
                event.path("time").asText(),
                event.path("event").asText(),
                details));
  }

  private static String formatCell(JsonNode value) {
    String text = formatValue(value);
    return text.isEmpty() ? "-" : escapeText(text);
  }

  private void printRows(List<List<String>> rows) {
    int[] widths = new int[rows.isEmpty() ? 0 : rows.getFirst().size()];
    for (List<String> row : rows) {
      for (int column = 0; column < widths.length; column++) {
        widths[column] = Math.max(widths[column], row.get(column).length() + COLUMN_GAP);
      }
    }
    for (List<String> row : rows) {
      var line = new StringBuilder();
      for (int column = 0; column < widths.length - 1; column++) {
        line.append(Strings.padEnd(row.get(column), widths[column], ' '));
      }
      standardOutput.println(line.append(row.getLast()));
    }
  }
}
