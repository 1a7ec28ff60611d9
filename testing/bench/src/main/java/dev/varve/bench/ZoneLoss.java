package dev.varve.bench;

import dev.varve.model.VarveException;
import java.util.Formatter;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The timed seconds for which a zone was gone, and what the clients outside it saw of that. */
record ZoneLoss(int at, int lasting) {
  /** Reads may be slow for so long. */
  static final int GRACE_SECONDS = 5;

  ZoneLoss {
    if (at < 1 || lasting <= GRACE_SECONDS) {
      throw VarveException.invalid(
          "a zone is lost after second 0, and for more than " + GRACE_SECONDS + " s");
    }
  }

  /** Takes summaries with windows of one second. Returns lines on their reads and their writes. */
  String describe(List<Summary> parts) {
    Formatter out = new Formatter(Locale.ROOT);
    Report since = between(parts, at, parts.getFirst().plan().seconds());
    out.format("Zone lost from second %d to %d:%n", at, at + lasting);
    // A driver that only writes counts the reads that it asked of peers in the lost zone.
    if (since.whole().of(Measure.NEWEST).count() > 0) {
      long failed = between(parts, at - 1, at + lasting).whole().failedReads();
      out.format(
          "  failed reads: %d, and %d at other times%n",
          failed, between(parts, 0, since.whole().to()).whole().failedReads() - failed);
      int settled = at + GRACE_SECONDS;
      double before = claimP99(parts, 0, at);
      double after = claimP99(parts, settled, at + lasting);
      out.format(
          "  claim p99: %.2f ms before, %.2f in the first %d s, then %.2f (%.2fx; worst %3$d s %.2f)%n",
          before,
          claimP99(parts, at, settled),
          GRACE_SECONDS,
          after,
          after / before,
          IntStream.iterate(settled, from -> from < at + lasting, from -> from + GRACE_SECONDS)
              .mapToDouble(
                  from -> claimP99(parts, from, Math.min(at + lasting, from + GRACE_SECONDS)))
              .max()
              .orElseThrow());
    }
    if (since.whole().of(Measure.COMMIT).count() > 0) {
      List<Outages.Outage> outages = between(parts, at - 1, at + GRACE_SECONDS).outages();
      out.format(
          "  writes: longest stop %.2f s, full rate %s, %d refused%n",
          longestStop(parts),
          outages.isEmpty() ? "with no outage" : Tables.after(fullRate(outages.getLast())),
          between(parts, at - 1, at + lasting).whole().of(Measure.COMMIT).failed());
    }
    return out.toString();
  }

  private @Nullable Double fullRate(Outages.Outage outage) {
    return outage.fullRate() == null ? null : outage.at() + outage.fullRate() - at;
  }

  /** Returns the longest time with no acknowledgment that began before the zone was back. */
  private double longestStop(List<Summary> parts) {
    int perSecond = 1000 / Outages.SLOT_MILLIS;
    int longest = 0;
    int silent = 0;
    for (int slot = (at - 1) * perSecond;
        slot < parts.getFirst().acknowledged().length && slot - silent < (at + lasting) * perSecond;
        slot++) {
      int now = slot;
      silent = parts.stream().anyMatch(part -> part.acknowledged()[now] > 0) ? 0 : silent + 1;
      longest = Math.max(longest, silent);
    }
    return (double) longest / perSecond;
  }

  private static double claimP99(List<Summary> parts, int from, int to) {
    return between(parts, from, to).whole().of(Measure.CLAIM).p99Ms();
  }

  private static Report between(List<Summary> parts, int from, int to) {
    return Report.merge(parts, Report.Range.of(from, to));
  }
}
