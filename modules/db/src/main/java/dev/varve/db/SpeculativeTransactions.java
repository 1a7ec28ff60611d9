package dev.varve.db;

import dev.varve.db.history.Datoms;
import dev.varve.db.history.History;
import dev.varve.db.history.Key;
import dev.varve.db.novelty.Links;
import dev.varve.db.novelty.Novelty;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.model.Search;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The transactions given to {@link Db#with}, which follow a real one. Thread-safe. */
final class SpeculativeTransactions {
  static final SpeculativeTransactions NONE =
      new SpeculativeTransactions(List.of(), Schema.BUILT_IN);

  private static final int MOST_JOINED = 4;

  private record Joined(Key key, History history) {}

  final List<Frame> frames;
  final long lastFamily;

  private final Schema schema;
  private final Novelty novelty;

  /**
   * Reads tend to stay in a few families, and joining one again for each entity would be quadratic.
   */
  private final AtomicReference<List<Joined>> lastFamilies = new AtomicReference<>(List.of());

  /** These are kept apart, or a look-up for each member would push its family out. */
  private final AtomicReference<List<Joined>> lastLookups = new AtomicReference<>(List.of());

  /** The frames' datoms by entity, once a single one has been asked for. */
  private volatile @Nullable List<Datom> byEntity;

  /** Links the frames, under the schema that follows the last. */
  SpeculativeTransactions(List<Frame> frames, Schema schema) {
    Novelty linked = Novelty.empty(schema);
    Links links = new Links();
    long family = 0;
    for (Frame frame : frames) {
      links.read(frame, schema, linked.linked());
      linked = linked.append(frame, links, 64);
      family = Math.max(family, links.lastFamily);
    }
    this.frames = frames;
    this.schema = schema;
    this.novelty = linked;
    this.lastFamily = family;
  }

  /** Tells whether {@link #join} can find an attribute's values. */
  boolean links(int a) {
    return frames.isEmpty() || novelty.linked().get(a);
  }

  /** Puts these transactions in the place of whatever really came after their base. */
  History join(Key key, History real) {
    if (frames.isEmpty() || real.isGiant()) {
      return real;
    }
    AtomicReference<List<Joined>> last = key.isLookup() ? lastLookups : lastFamilies;
    List<Joined> recent = Objects.requireNonNull(last.get());
    for (Joined joined : recent) {
      if (joined.key().equals(key)) {
        return joined.history();
      }
    }
    long baseT = frames.getFirst().t() - 1;
    List<Datom> later = novelty.read(key, baseT, frames.getLast().t());
    Joined joined = new Joined(key, real.upTo(baseT).plus(later));
    // A family that these frames leave alone is quick to join, so it only takes the last place.
    last.set(
        later.isEmpty()
            ? Stream.concat(recent.stream().limit(MOST_JOINED - 1), Stream.of(joined)).toList()
            : Stream.concat(Stream.of(joined), recent.stream().limit(MOST_JOINED - 1)).toList());
    return joined.history();
  }

  /** Returns the datoms of a scan after t, in its history order. */
  List<Datom> select(Scan scan, long afterT) {
    if (frames.isEmpty()) {
      return List.of();
    }
    List<Datom> datoms = scan.firstE() == scan.lastE() ? about(scan.firstE()) : datoms();
    return Datoms.select(
        datoms.stream().filter(datom -> datom.t() > afterT).toList(), scan, schema);
  }

  private List<Datom> about(long e) {
    List<Datom> known = byEntity;
    List<Datom> sorted =
        known != null
            ? known
            : datoms().stream().sorted(Comparator.comparingLong(Datom::e)).toList();
    byEntity = sorted;
    return sorted.subList(
        Search.first(sorted.size(), i -> sorted.get(i).e() >= e),
        Search.first(sorted.size(), i -> sorted.get(i).e() > e));
  }

  private List<Datom> datoms() {
    List<Datom> datoms = new ArrayList<>();
    frames.forEach(frame -> datoms.addAll(frame.datoms()));
    return datoms;
  }

  /** Returns the last transaction at or before an instant, or -1. */
  long tAt(long instantMicros) {
    return novelty.tAt(instantMicros, Long.MAX_VALUE - 1);
  }
}
