package dev.varve.peer.imports;

import dev.varve.peer.imports.ImportEncoder.Entry;
import dev.varve.runtime.Host;
import dev.varve.tx.protocol.SavedKeys;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * When each transaction of an abandoned session was first sent. A new session is younger than every
 * refusal before it, and so would save one whose key another caller has had a conflict for since.
 */
final class Resends {
  /** Each dates a refusal to within its own round trip, so a quicker one may tell more. */
  private static final int MOST_QUESTIONS = 20;

  private final Host host;
  private final IdentityHashMap<Entry, Long> firstSentNs = new IdentityHashMap<>();

  Resends(Host host) {
    this.host = host;
  }

  void add(List<Entry> entries, long sentNs) {
    entries.forEach(entry -> firstSentNs.putIfAbsent(entry, sentNs));
  }

  void remove(List<Entry> saved) {
    if (!firstSentNs.isEmpty()) {
      saved.forEach(firstSentNs::remove);
    }
  }

  /**
   * Finds the first that is not saved, and whose key may have been refused since it was first sent.
   * Call it once the new session has begun, so that the writer sees to any later refusal. Blocks.
   *
   * @param ages as {@link SavedKeys#REFUSAL_AGES}
   */
  Optional<Entry> firstOvertaken(
      Collection<Entry> due,
      Function<List<String>, long[]> ages,
      Function<List<String>, List<SavedKeys.Saved>> saved) {
    List<Entry> doubted = due.stream().filter(firstSentNs::containsKey).toList();
    for (int i = 0; i < MOST_QUESTIONS && !doubted.isEmpty(); i++) {
      List<Entry> asked = doubted;
      long[] micros = ages.apply(keys(asked));
      long heardNs = host.nowNs();
      doubted =
          IntStream.range(0, micros.length)
              .filter(
                  at -> micros[at] >= 0 && micros[at] <= (heardNs - sentNs(asked.get(at))) / 1000)
              .mapToObj(asked::get)
              .toList();
    }
    List<SavedKeys.Saved> found = saved.apply(keys(doubted));
    return IntStream.range(0, found.size())
        .filter(at -> found.get(at).t() == 0)
        .mapToObj(doubted::get)
        .findFirst();
  }

  private long sentNs(Entry entry) {
    return Objects.requireNonNull(firstSentNs.get(entry));
  }

  private static List<String> keys(List<Entry> entries) {
    return entries.stream().map(Entry::key).toList();
  }
}
