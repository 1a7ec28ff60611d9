package dev.varve.seal;

import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Every grace that has been set. Both stores keep these, as they do steps. */
record Graces(List<Grace> oldestFirst) {
  /** Its text is what is stored and signed. */
  record Grace(Instant since, long seconds) {
    static Grace parse(String text) {
      String[] field = text.split("\n", -1);
      return new Grace(Instant.parse(field[0]), Long.parseLong(field[1]));
    }

    String text() {
      return since + "\n" + seconds;
    }
  }

  /** A present grace that the list lacks has no date, so it gets the earliest that is possible. */
  static Graces stored(String list, long presentSeconds) {
    Graces listed =
        new Graces(
            Stream.of(list.split(",")).filter(text -> !text.isEmpty()).map(Grace::parse).toList());
    return !list.isEmpty() && listed.single() == presentSeconds
        ? listed
        : listed.changedTo(presentSeconds, Instant.EPOCH);
  }

  /**
   * Returns the one grace that a sweep of 0.7.0 gives every erasure, so it is the longest. If that
   * is not the present one it is a second more, so that it shows when 0.7.0 sets it again.
   */
  long single() {
    long longest = oldestFirst.stream().mapToLong(Grace::seconds).max().orElseThrow();
    return longest == oldestFirst.getLast().seconds ? longest : Math.max(longest, longest + 1);
  }

  String text() {
    return oldestFirst.stream().map(Grace::text).collect(Collectors.joining(","));
  }

  Graces with(Collection<Grace> more) {
    return new Graces(
        Stream.concat(oldestFirst.stream(), more.stream())
            .distinct()
            .sorted(Comparator.comparing(Grace::since).thenComparingLong(Grace::seconds))
            .toList());
  }

  Graces changedTo(long seconds, Instant now) {
    if (oldestFirst.isEmpty()) {
      return with(List.of(new Grace(now, seconds)));
    }
    Grace last = oldestFirst.getLast();
    return last.seconds == seconds
        ? this
        : with(List.of(new Grace(KeyStore.after(last.since, now), seconds)));
  }

  /** An erasure has the longest grace that has been in force since it was made. */
  boolean isOver(Instant erased, Instant now) {
    long longest = 0;
    for (Grace grace : oldestFirst) {
      longest = grace.since.isAfter(erased) ? Math.max(longest, grace.seconds) : grace.seconds;
    }
    return Duration.between(erased, now).toSeconds() >= longest;
  }
}
