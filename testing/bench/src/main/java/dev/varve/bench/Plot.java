package dev.varve.bench;

import java.util.Formatter;
import java.util.List;
import java.util.Locale;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/** Draws a run's waits and unindexed facts over time, as SVG. */
final class Plot {
  private static final int LEFT = 70;
  private static final int WIDTH = 700;
  private static final int PANEL = 150;
  private static final int HEIGHT = 105;

  private final Formatter out = new Formatter(Locale.ROOT);
  private int top = 30;

  private Plot() {}

  static String of(Report report) {
    Plot plot = new Plot();
    plot.out.format(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' font-family='sans-serif' font-size='12'>%n"
            + "<rect width='100%%' height='100%%' fill='white'/>%n",
        LEFT + WIDTH + 20, 3 * PANEL + 20);
    for (Measure measure : List.of(Measure.CLAIM, Measure.COMMIT)) {
      plot.panel(
          measure.label() + ", p99 of each " + report.windowSeconds() + " s, ms",
          report.windows().size(),
          window -> report.windows().get(window).of(measure).p99Ms());
    }
    plot.panel(
        "unindexed facts, most on any peer",
        report.unindexedFacts().length,
        second -> (double) report.unindexedFacts()[second]);
    int y = plot.top - PANEL + HEIGHT + 18;
    plot.out.format(
        "<text x='%d' y='%d'>%,d</text><text x='%d' y='%d' text-anchor='end'>%,d s</text>%n</svg>%n",
        LEFT, y, report.whole().from(), LEFT + WIDTH, y, report.whole().to());
    return plot.out.toString();
  }

  /** The scale ends at the highest value. */
  private void panel(String title, int points, IntToDoubleFunction value) {
    double most = Math.max(1, IntStream.range(0, points).mapToDouble(value).max().orElse(0));
    out.format("<text x='%d' y='%d'>%s</text>%n", LEFT, top - 10, title);
    for (int half = 0; half <= 2; half++) {
      int y = top + HEIGHT - half * HEIGHT / 2;
      out.format(
          "<path d='M%d %dh%d' stroke='#ccc'/><text x='%d' y='%d' text-anchor='end'>%,.0f</text>%n",
          LEFT, y, WIDTH, LEFT - 6, y + 4, most * half / 2);
    }
    out.format("<polyline fill='none' stroke='#1f5f8b' points='");
    for (int i = 0; i < points; i++) {
      out.format(
          "%.1f,%.1f ",
          LEFT + WIDTH * (i + 0.5) / points, top + HEIGHT * (1 - value.applyAsDouble(i) / most));
    }
    out.format("'/>%n");
    top += PANEL;
  }
}
