package dev.baton.harness.report;

import static com.google.common.xml.XmlEscapers.xmlContentEscaper;
import static dev.baton.harness.report.TextTable.formatCount;
import static dev.baton.harness.report.TextTable.formatNumber;
import static java.util.stream.Collectors.joining;

import com.google.errorprone.annotations.FormatMethod;
import dev.baton.harness.report.Figures.Sample;
import dev.baton.harness.report.Figures.Transition;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;

/** Draws calls per second, overdue tasks and unresolved effects over a common time axis. */
final class SvgChart {
  private static final int WIDTH = 900;
  private static final int PLOT_LEFT = 64;
  private static final int PLOT_RIGHT = WIDTH - 24;
  private static final int LABEL_TOP = 48;
  private static final int LABEL_ROW_HEIGHT = 15;
  private static final int LABEL_ROW_COUNT = 3;
  private static final int PANELS_TOP = 108;
  private static final int PANEL_HEIGHT = 110;
  private static final int PANEL_GAP = 36;
  private static final List<Panel> PANELS =
      List.of(
          new Panel("Calls completed per second", "#1f6feb", Sample::callsPerSecond),
          new Panel("Tasks with an overdue call", "#cf222e", Sample::overdueTaskCount),
          new Panel("Effects listed as unresolved", "#bf8700", Sample::unresolvedEffectCount));
  private static final int HEIGHT = PANELS_TOP + PANELS.size() * (PANEL_HEIGHT + PANEL_GAP);
  private static final int PLOT_BOTTOM = HEIGHT - PANEL_GAP;

  private record Panel(String title, String color, ToDoubleFunction<Sample> value) {}

  private final StringBuilder svg = new StringBuilder();
  private final Figures figures;

  private SvgChart(Figures figures) {
    this.figures = figures;
  }

  static String drawChart(String title, Figures figures) {
    var chart = new SvgChart(figures);
    chart.appendElement(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' font-family='sans-serif' font-size='12' fill='#24292f'>",
        WIDTH, HEIGHT);
    chart.appendElement("<rect width='%d' height='%d' fill='white'/>", WIDTH, HEIGHT);
    chart.drawText(PLOT_LEFT, 24, "font-size='16' font-weight='bold'", title);
    for (int index = 0; index < figures.transitions().size(); index++) {
      chart.drawTransition(
          figures.transitions().get(index),
          LABEL_TOP + (index % LABEL_ROW_COUNT) * LABEL_ROW_HEIGHT);
    }
    for (int index = 0; index < PANELS.size(); index++) {
      chart.drawPanel(PANELS.get(index), PANELS_TOP + index * (PANEL_HEIGHT + PANEL_GAP));
    }
    chart.drawTimeAxis();
    return chart.svg.append("</svg>\n").toString();
  }

  /** Draws a line at the fault or heal, and a band over its takeover. */
  private void drawTransition(Transition transition, int labelY) {
    double x = computeX(transition.timeSeconds());
    double endX =
        Math.min(PLOT_RIGHT, computeX(transition.timeSeconds() + transition.takeoverSeconds()));
    appendElement(
        "<rect x='%.1f' y='%d' width='%.1f' height='%d' fill='#eaeef2'/>",
        x, PANELS_TOP, endX - x, PLOT_BOTTOM - PANELS_TOP);
    appendElement(
        "<path d='M%.1f %dV%d' stroke='#8c959f' stroke-dasharray='4 3'/>",
        x, labelY - 10, PLOT_BOTTOM);
    String label =
        "%s: takeover %s s"
            .formatted(transition.description(), formatNumber(transition.takeoverSeconds(), 1));
    boolean nearRightEdge = x > WIDTH * 0.72;
    drawText(
        nearRightEdge ? x - 4 : x + 4, labelY, nearRightEdge ? "text-anchor='end'" : "", label);
  }

  private void drawPanel(Panel panel, int top) {
    int bottom = top + PANEL_HEIGHT;
    double peak = figures.samples().stream().mapToDouble(panel.value()).reduce(1, Math::max);
    long tickStep = chooseTickStep(peak / 4);
    double axisMaximum = Math.ceil(peak / tickStep) * tickStep;
    drawText(PLOT_LEFT, top - 8, "font-weight='bold'", panel.title());
    for (long tick = 0; tick <= axisMaximum; tick += tickStep) {
      double y = bottom - tick / axisMaximum * PANEL_HEIGHT;
      appendElement(
          "<path d='M%d %.1fH%d' stroke='#d0d7de' stroke-width='0.5'/>", PLOT_LEFT, y, PLOT_RIGHT);
      drawText(PLOT_LEFT - 6, y + 4, "text-anchor='end'", formatCount(tick));
    }
    String points =
        figures.samples().stream()
            .map(
                sample ->
                    formatNumber(computeX(sample.timeSeconds()), 1)
                        + ","
                        + formatNumber(
                            bottom
                                - panel.value().applyAsDouble(sample) / axisMaximum * PANEL_HEIGHT,
                            1))
            .collect(joining(" "));
    appendElement(
        "<polyline points='%s' fill='none' stroke='%s' stroke-width='1.5'/>",
        points, panel.color());
  }

  private void drawTimeAxis() {
    double durationSeconds = figures.total().endSeconds();
    long tickStep = chooseTickStep(durationSeconds / 12);
    for (long tick = 0; tick <= durationSeconds; tick += tickStep) {
      drawText(computeX((double) tick), PLOT_BOTTOM + 20, "text-anchor='middle'", tick + " s");
    }
  }

  private void drawText(double x, double y, String attributes, String content) {
    appendElement(
        "<text x='%.1f' y='%.1f' %s>%s</text>",
        x, y, attributes, xmlContentEscaper().escape(content));
  }

  @FormatMethod
  private void appendElement(String format, Object... arguments) {
    svg.append(String.format(Locale.ROOT, format, arguments)).append('\n');
  }

  private double computeX(double timeSeconds) {
    return PLOT_LEFT + timeSeconds / figures.total().endSeconds() * (PLOT_RIGHT - PLOT_LEFT);
  }

  /** Returns the smallest of 1, 2, 5, 10, 20, 50 and so on that is at least {@code minimum}. */
  private static long chooseTickStep(double minimum) {
    for (long magnitude = 1; ; magnitude *= 10) {
      for (int factor : new int[] {1, 2, 5}) {
        if (magnitude * factor >= minimum) {
          return magnitude * factor;
        }
      }
    }
  }
}
