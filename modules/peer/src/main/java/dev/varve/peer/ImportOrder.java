package dev.varve.peer;

import dev.varve.model.Coercion;
import dev.varve.model.ConflictException;
import dev.varve.peer.ImportEncoder.Entry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Holds back an import's first new transaction until it has looked at those that follow. If one of
 * them is saved, the new one was put in afterwards, and would commit out of its order. What does
 * not fit in memory is looked at as it comes, so only a rehearsal is sure to refuse in time.
 *
 * <p>It also asks about the keys that those places would have had without keys of their own. If one
 * is saved, a transaction has moved, and would be saved again under its new number.
 *
 * <p>A pipe that pauses is waited for only if it has shown a key of its own. Otherwise the keys of
 * the places to come are known, and are asked about at once.
 */
final class ImportOrder {
  private static final int BATCH = 4096;
  private static final int BATCH_BYTES = 256 << 10;
  private static final int AHEAD = 65_536;
  private static final int AHEAD_BYTES = 16 << 20;

  private final ImportEncoder encoder;
  private final Function<List<String>, long[]> savedAt;
  private final Deque<Entry> ahead = new ArrayDeque<>();

  /** The last of the transactions before the first new one. A later repeat of one is harmless. */
  private long lastSavedT;

  private @Nullable Entry firstNew;

  /**
   * Starts after what the encoder has already handed out.
   *
   * @param lastSavedT the last transaction among those, or 0
   * @param savedAt returns the transaction that has each key, or 0. Blocks
   */
  ImportOrder(ImportEncoder encoder, long lastSavedT, Function<List<String>, long[]> savedAt) {
    this.encoder = encoder;
    this.savedAt = savedAt;
    this.lastSavedT = lastSavedT;
  }

  /** As {@link ImportEncoder#next}, but throws a conflict in place of one that is out of order. */
  @Nullable Entry next() {
    if (ahead.isEmpty()) {
      List<Entry> batch = read(BATCH, BATCH_BYTES, false);
      ahead.addAll(batch);
      if (firstNew == null) {
        findFirstNew(batch);
      } else {
        checkNoneSavedBefore(firstNew, ownKeys(batch));
      }
    }
    return ahead.poll();
  }

  private void findFirstNew(List<Entry> batch) {
    long[] saved = savedAt.apply(batch.stream().map(Entry::key).toList());
    int old = 0;
    while (old < saved.length && saved[old] > 0) {
      lastSavedT = Math.max(lastSavedT, saved[old++]);
    }
    if (old < batch.size()) {
      Entry first = batch.get(old);
      firstNew = first;
      ahead.addAll(read(AHEAD, AHEAD_BYTES, true));
      List<Entry> rest = ahead.stream().skip(old).toList();
      List<String> keys = new ArrayList<>(ownKeys(rest));
      // This goes past the end, where transactions were if some before them have been taken out.
      int places = encoder.isPaused() ? Math.max(AHEAD, rest.size()) : rest.size();
      for (int i = 0; i < places + BATCH; i++) {
        keys.add(encoder.keyOf(first.number() + i));
      }
      checkNoneSavedBefore(first, keys);
    }
  }

  private void checkNoneSavedBefore(Entry first, List<String> keys) {
    for (int from = 0; from < keys.size(); from += BATCH) {
      List<String> asked = new ArrayList<>(List.of(first.key()));
      asked.addAll(keys.subList(from, Math.min(keys.size(), from + BATCH)));
      long[] saved = savedAt.apply(asked);
      for (int i = 1; i < saved.length; i++) {
        if (saved[i] > lastSavedT && (saved[0] == 0 || saved[i] < saved[0])) {
          throw new ConflictException(
              "%s: this %s, but the key %s, which belongs here or later, was saved at t = %s"
                  .formatted(
                      first.place(),
                      saved[0] == 0 ? "is not saved" : "has been saved at t = " + saved[0],
                      Coercion.describe(asked.get(i)),
                      saved[i]),
              new ConflictException.Detail(
                  ConflictException.Reason.KEY_REUSED, List.of("key"), asked.get(i), saved[i]));
        }
      }
    }
  }

  private static List<String> ownKeys(List<Entry> entries) {
    return entries.stream().filter(entry -> !entry.keyless()).map(Entry::key).toList();
  }

  private List<Entry> read(int most, int mostBytes, boolean awaitsKeys) {
    List<Entry> entries = new ArrayList<>();
    for (long bytes = 0; entries.size() < most && bytes < mostBytes; ) {
      Entry entry = encoder.next();
      if (entry != null) {
        entries.add(entry);
        bytes += entry.request().body().length + entry.item().bytes() + entry.key().length();
      } else if (!(awaitsKeys && encoder.hasOwnKeys() && encoder.awaitMore())) {
        break;
      }
    }
    return entries;
  }
}
