package dev.varve.db;

import dev.varve.db.history.Field;
import dev.varve.db.history.History;
import dev.varve.db.history.Key;
import dev.varve.db.memory.Allowance;
import dev.varve.db.memory.Hold;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The histories that one thread is working through, safe from eviction. */
final class Pins {
  private static final int RECENT = 16;

  final Allowance allowance;
  Map<Key, History> loaded = Map.of();
  Map<Field, List<Datom>> fields = Map.of();

  /** Histories that were just read, each by a slice that it holds. Only one of them is large. */
  private final long[] slices = new long[RECENT];

  private final @Nullable History[] histories = new History[RECENT];
  private @Nullable History large;
  private @Nullable Hold ofBatch;
  private @Nullable Hold ofLarge;
  private @Nullable Hold ofDecoded;

  Pins(Allowance allowance) {
    this.allowance = allowance;
  }

  /** Lets go of everything, and returns what is to count the next batch. */
  Hold startBatch() {
    loaded = Map.of();
    fields = Map.of();
    large = null;
    Arrays.fill(histories, null);
    Stream.of(ofLarge, ofDecoded).filter(Objects::nonNull).forEach(Hold::clear);
    ofBatch = usable(ofBatch);
    ofBatch.clear();
    return ofBatch;
  }

  /** Counts a history that is about to be read, in place of the last large one. */
  @SuppressWarnings("ReferenceEquality")
  void use(History history) {
    if (history == large || history.heapBytes() < Hold.LARGE_BYTES) {
      return;
    }
    for (int place = 0; place < RECENT; place++) {
      histories[place] = histories[place] == large ? null : histories[place];
    }
    large = null;
    ofLarge = usable(ofLarge);
    ofLarge.need(history);
    large = history;
  }

  /** Counts values that have just been decoded, in place of the last. */
  void decoded(long bytes) {
    ofDecoded = usable(ofDecoded);
    ofDecoded.clear();
    ofDecoded.need(bytes);
  }

  @Nullable History recent(long e) {
    int place = placeOf(e);
    return slices[place] == Key.sliceOf(e) ? histories[place] : null;
  }

  /** Keeps the history of an entity's slice at hand, unless it is large and not in use. */
  @SuppressWarnings("ReferenceEquality")
  void remember(long e, History history) {
    if (history == large || history.heapBytes() < Hold.LARGE_BYTES) {
      slices[placeOf(e)] = Key.sliceOf(e);
      histories[placeOf(e)] = history;
    }
  }

  private Hold usable(@Nullable Hold hold) {
    return hold == null || hold.isClosed() ? allowance.hold() : hold;
  }

  private static int placeOf(long e) {
    return (int) (Ids.family(e) + Key.sliceOf(e)) & (RECENT - 1);
  }
}
