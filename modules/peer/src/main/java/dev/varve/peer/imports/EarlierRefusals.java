package dev.varve.peer.imports;

import dev.varve.index.refusal.RefusedKey;
import dev.varve.peer.imports.ImportEncoder.Entry;
import dev.varve.runtime.Host;
import dev.varve.runtime.Sleep;
import dev.varve.tx.protocol.SavedKeys;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;

/**
 * The refusals from before an import's session. The writer dates transactions by their session, and
 * so would save one whose key another caller has had a conflict for since the import was given it.
 */
final class EarlierRefusals {
  /** Each dates a refusal to within its own round trip, so a quicker one may tell more. */
  private static final int MOST_QUESTIONS = 20;

  private final Host host;
  private final LongUnaryOperator givenNs;
  private final Sleep sleep;
  private final Map<String, Long> shutOutNs = new HashMap<>();

  /** Sorted, and of all keys that were refused between {@link #listedFromNs} and the session. */
  private long[] listed = {};

  private long listedFromNs;

  /** Takes what tells, by its number, when the import was given a transaction. */
  EarlierRefusals(Host host, LongUnaryOperator givenNs) {
    this.host = host;
    this.givenNs = givenNs;
    this.sleep = new Sleep(host::nowNs, host::wallMicros);
  }

  /** Takes what the writer has just said, when asked after a session had begun. */
  void learn(SavedKeys.Recent recent) {
    listedFromNs = host.nowNs() - recent.micros() * 1000;
    listed = Arrays.stream(recent.hashes()).sorted().toArray();
  }

  /** Notes a refusal that the import itself asked for, which does not stop it. */
  void hasShutOut(String key) {
    shutOutNs.put(key, host.nowNs());
  }

  /**
   * Finds the first that is not saved, and whose key may have been refused since it was given.
   * Blocks.
   *
   * @param ages as {@link SavedKeys#REFUSAL_AGES}
   */
  Optional<Entry> firstOvertaken(
      List<Entry> due,
      Function<List<String>, long[]> ages,
      Function<List<String>, List<SavedKeys.Saved>> saved) {
    long sleptNs = sleep.ns();
    List<Entry> doubted = due.stream().filter(entry -> isDoubted(entry, sleptNs)).toList();
    for (int i = 0; i < MOST_QUESTIONS && !doubted.isEmpty(); i++) {
      List<Entry> asked = doubted;
      long[] micros = ages.apply(keys(asked));
      long heardNs = host.nowNs() + sleep.ns();
      doubted =
          IntStream.range(0, micros.length)
              .filter(
                  at -> micros[at] >= 0 && micros[at] <= (heardNs - beganNs(asked.get(at))) / 1000)
              .mapToObj(asked::get)
              .toList();
    }
    List<SavedKeys.Saved> found = saved.apply(keys(doubted));
    return IntStream.range(0, found.size())
        .filter(at -> found.get(at).t() == 0)
        .mapToObj(doubted::get)
        .findFirst();
  }

  private boolean isDoubted(Entry entry, long sleptNs) {
    return givenNs.applyAsLong(entry.number()) - listedFromNs <= sleptNs
        || Arrays.binarySearch(listed, RefusedKey.Name.hashOf(entry.key())) >= 0;
  }

  private long beganNs(Entry entry) {
    return shutOutNs.getOrDefault(entry.key(), givenNs.applyAsLong(entry.number()));
  }

  private static List<String> keys(List<Entry> entries) {
    return entries.stream().map(Entry::key).toList();
  }
}
