package dev.baton.harness.report;

import com.google.common.base.Strings;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** A table whose first column is aligned left and whose other columns are aligned right. */
public final class TextTable {
  private final List<List<String>> rows = new ArrayList<>();
  private final int[] columnWidths;

  public TextTable(String... headings) {
    columnWidths = new int[headings.length];
    addRow(headings);
  }

  public static String formatNumber(double value, int decimalCount) {
    if (Double.isNaN(value)) {
      return "n/a";
    }
    return Double.isInfinite(value)
        ? "inf"
        : String.format(Locale.ROOT, "%." + decimalCount + "f", value);
  }

  static String formatCount(long count) {
    return String.format(Locale.ROOT, "%,d", count);
  }

  public void addRow(String... cells) {
    rows.add(List.of(cells));
    for (int column = 0; column < cells.length; column++) {
      columnWidths[column] = Math.max(columnWidths[column], cells[column].length());
    }
  }

  /** Appends the table and an empty line, unless it has only headings. */
  public void appendTo(StringBuilder text) {
    if (rows.size() == 1) {
      return;
    }
    for (List<String> row : rows) {
      text.append(Strings.padEnd(row.getFirst(), columnWidths[0], ' '));
      for (int column = 1; column < row.size(); column++) {
        text.append(Strings.padStart(row.get(column), columnWidths[column] + 2, ' '));
      }
      text.append('\n');
    }
    text.append('\n');
  }
}
