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
      plot.waits(
          measure.label() + ", p99 of each " + report.windowSeconds() + " s, ms",
          report.windows().size(),
          window -> report.windows().get(window).of(measure).p99Ms());
    }
    plot.counts(
        "unindexed facts, most on any peer",
        report.unindexedFacts().length,
        second -> (double) report.unindexedFacts()[second]);
    int y = plot.top - PANEL + HEIGHT + 18;
    plot.out.format(
        "<text x='%d' y='%d'>%,d</text><text x='%d' y='%d' text-anchor='end'>%,d s</text>%n</svg>%n",
        LEFT, y, report.whole().from(), LEFT + WIDTH, y, report.whole().to());
    return plot.out.toString();
  }

  /** Each line of the grid is ten times the one below, from 1 ms. */
  private void waits(String title, int points, IntToDoubleFunction ms) {
    int decades = (int) Math.ceil(Math.log10(Math.max(10, most(points, ms))));
    panel(
        title,
        IntStream.rangeClosed(0, decades).mapToDouble(line -> Math.pow(10, line)).toArray(),
        points,
        i -> Math.log10(Math.max(1, ms.applyAsDouble(i))) / decades);
  }

  /** The scale ends at the highest value. */
  private void counts(String title, int points, IntToDoubleFunction count) {
    double most = Math.max(1, most(points, count));
    panel(title, new double[] {0, most / 2, most}, points, i -> count.applyAsDouble(i) / most);
  }

  private static double most(int points, IntToDoubleFunction value) {
    return IntStream.range(0, points).mapToDouble(value).max().orElse(0);
  }

  /** Takes the labels of evenly spaced lines, and each point's height from 0 to 1. */
  private void panel(String title, double[] lines, int points, IntToDoubleFunction height) {
    out.format("<text x='%d' y='%d'>%s</text>%n", LEFT, top - 10, title);
    for (int line = 0; line < lines.length; line++) {
      int y = top + HEIGHT - line * HEIGHT / (lines.length - 1);
      out.format(
          "<path d='M%d %dh%d' stroke='#ccc'/><text x='%d' y='%d' text-anchor='end'>%,.0f</text>%n",
          LEFT, y, WIDTH, LEFT - 6, y + 4, lines[line]);
    }
    out.format("<polyline fill='none' stroke='#1f5f8b' points='");
    for (int i = 0; i < points; i++) {
      out.format(
          "%.1f,%.1f ",
          LEFT + WIDTH * (i + 0.5) / points, top + HEIGHT * (1 - height.applyAsDouble(i)));
    }
    out.format("'/>%n");
    top += PANEL;
  }
}
