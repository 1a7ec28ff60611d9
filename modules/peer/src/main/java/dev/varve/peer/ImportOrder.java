package dev.varve.peer;

import dev.varve.model.Coercion;
import dev.varve.model.ConflictException;
import dev.varve.peer.ImportEncoder.Entry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Holds back an import's first new transaction until it has looked at those that follow. If one of
 * them is saved, the new one was put in afterwards, and would commit out of its order.
 *
 * <p>It also asks about the keys that those places would have had without keys of their own. If one
 * is saved, a transaction has moved, and would be saved again under its new number.
 */
final class ImportOrder {
  private static final int BATCH = 4096;
  private static final int BATCH_BYTES = 1 << 20;
  private static final int AHEAD = 65_536;
  private static final int AHEAD_BYTES = 16 << 20;

  private final ImportEncoder encoder;
  private final Function<List<String>, long[]> savedAt;
  private final Deque<Entry> ahead = new ArrayDeque<>();
  private long read;

  /** The last of the transactions before the first new one. A later repeat of one is harmless. */
  private long lastSavedT;

  private boolean checked;

  /**
   * Starts after what the encoder has already handed out.
   *
   * @param passed how many those are
   * @param lastPassed the last of them
   * @param savedAt returns the transaction that has each key, or 0. Blocks
   */
  ImportOrder(
      ImportEncoder encoder,
      long passed,
      @Nullable Entry lastPassed,
      Function<List<String>, long[]> savedAt) {
    this.encoder = encoder;
    this.savedAt = savedAt;
    this.read = passed;
    this.lastSavedT = lastPassed == null ? 0 : savedAt.apply(List.of(key(lastPassed)))[0];
  }

  /** As {@link ImportEncoder#next}, but throws a conflict in place of one that is out of order. */
  @Nullable Entry next() {
    if (ahead.isEmpty() && !checked) {
      look();
    }
    return ahead.isEmpty() ? encoder.next() : ahead.remove();
  }

  private void look() {
    List<Entry> batch = read(BATCH, BATCH_BYTES);
    long[] saved = savedAt.apply(batch.stream().map(ImportOrder::key).toList());
    int old = 0;
    while (old < saved.length && saved[old] > 0) {
      lastSavedT = Math.max(lastSavedT, saved[old++]);
    }
    ahead.addAll(batch);
    checked = old < batch.size() || batch.isEmpty();
    if (old < batch.size()) {
      long number = read - batch.size() + old + 1;
      List<Entry> rest = new ArrayList<>(batch.subList(old, batch.size()));
      List<Entry> more = read(AHEAD, AHEAD_BYTES);
      rest.addAll(more);
      ahead.addAll(more);
      checkNoneSaved(rest, number);
    }
  }

  private void checkNoneSaved(List<Entry> rest, long firstNumber) {
    List<String> keys = new ArrayList<>();
    // This goes past the end, where transactions were if some before them have been taken out.
    for (int i = 0; i < rest.size() + BATCH; i++) {
      keys.add(encoder.keyOf(firstNumber + i));
      if (i < rest.size() && !key(rest.get(i)).equals(keys.getLast())) {
        keys.add(key(rest.get(i)));
      }
    }
    for (int from = 0; from < keys.size(); from += BATCH) {
      long[] saved = savedAt.apply(keys.subList(from, Math.min(keys.size(), from + BATCH)));
      for (int i = 0; i < saved.length; i++) {
        if (saved[i] > lastSavedT) {
          String key = keys.get(from + i);
          throw new ConflictException(
              "%s: this is not saved, but the key %s, which belongs here or later, was saved at t = %s"
                  .formatted(
                      rest.getFirst().item().place(firstNumber), Coercion.describe(key), saved[i]),
              new ConflictException.Detail(
                  ConflictException.Reason.KEY_REUSED, List.of("key"), key, saved[i]));
        }
      }
    }
  }

  private List<Entry> read(int most, int mostBytes) {
    List<Entry> entries = new ArrayList<>();
    for (long bytes = 0; entries.size() < most && bytes < mostBytes; read++) {
      Entry entry = encoder.next();
      if (entry == null) {
        break;
      }
      entries.add(entry);
      bytes += entry.request().body().length + entry.item().bytes() + key(entry).length();
    }
    return entries;
  }

  private static String key(Entry entry) {
    return Objects.requireNonNull(entry.request().key());
  }
}
