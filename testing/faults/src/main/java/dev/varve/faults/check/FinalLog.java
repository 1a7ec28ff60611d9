package dev.varve.faults.check;

import dev.varve.faults.check.Violation.Kind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The log, indexed. Building it checks all that can be checked without the clients' record. */
final class FinalLog {
  private static final Comparator<Entry> BY_T = Comparator.comparingLong(Entry::t);

  private final List<Entry> entries;
  private final Map<String, Entry> byKey;
  private final Map<String, List<Entry>> bySubject = new HashMap<>();
  private final Staircase byInstant = new Staircase();

  FinalLog(List<Entry> entries, Consumer<Violation> report) {
    this.entries = entries;
    byKey = HashMap.newHashMap(entries.size());
    Entry previous = new Entry(0, Long.MIN_VALUE, "", null, 0, 0, 0);
    for (Entry entry : entries) {
      if (entry.t() != previous.t() + 1) {
        report.accept(new Violation(Kind.GAP, entry + " follows " + previous));
      }
      if (entry.instantMicros() <= previous.instantMicros()) {
        report.accept(new Violation(Kind.INSTANT_NOT_RISING, entry + " follows " + previous));
      }
      Entry first = byKey.putIfAbsent(entry.key(), entry);
      if (first != null) {
        report.accept(new Violation(Kind.KEY_COMMITTED_TWICE, first + " and " + entry));
      }
      if (entry.subject() != null) {
        List<Entry> changes = bySubject.computeIfAbsent(entry.subject(), _ -> new ArrayList<>());
        long held = changes.isEmpty() ? 0 : changes.getLast().to();
        if (entry.from() != held) {
          report.accept(new Violation(Kind.SWAP_NOT_ATOMIC, entry + " found " + held));
        }
        changes.add(entry);
      }
      byInstant.add(entry.instantMicros(), entry.t());
      previous = entry;
    }
  }

  List<Entry> entries() {
    return entries;
  }

  long lastT() {
    return entries.isEmpty() ? 0 : entries.getLast().t();
  }

  @Nullable Entry withKey(String key) {
    return byKey.get(key);
  }

  long tAt(long micros) {
    return byInstant.highestBefore(micros + 1);
  }

  long valueAt(String subject, long t) {
    List<Entry> changes = bySubject.getOrDefault(subject, List.of());
    int count = countUpTo(changes, t);
    return count == 0 ? 0 : changes.get(count - 1).to();
  }

  /**
   * Returns the first basis from one on at which a subject held such a number, or the greatest
   * long.
   */
  long firstHeld(String subject, LongPredicate wanted, long fromT) {
    if (wanted.test(valueAt(subject, fromT))) {
      return fromT;
    }
    List<Entry> changes = bySubject.getOrDefault(subject, List.of());
    return changes.subList(countUpTo(changes, fromT), changes.size()).stream()
        .filter(change -> wanted.test(change.to()))
        .mapToLong(Entry::t)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  private static int countUpTo(List<Entry> changes, long t) {
    int at = Collections.binarySearch(changes, new Entry(t, 0, "", null, 0, 0, 0), BY_T);
    return at >= 0 ? at + 1 : -at - 1;
  }
}
