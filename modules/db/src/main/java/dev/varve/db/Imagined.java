package dev.varve.db;

import dev.varve.db.history.History;
import dev.varve.db.history.Key;
import dev.varve.db.novelty.Links;
import dev.varve.db.novelty.Novelty;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The transactions given to {@link Db#with}, which follow a real one. Thread-safe. */
final class Imagined {
  static final Imagined NONE = new Imagined(List.of(), Schema.BUILT_IN);

  private record Joined(Key key, History history) {}

  final List<Frame> frames;
  final long lastFamily;

  private final Schema schema;
  private final Novelty novelty;

  /** Reads tend to stay in one family, and joining it again for each entity would be quadratic. */
  private volatile @Nullable Joined lastJoined;

  /** Links the frames, under the schema that follows the last. */
  Imagined(List<Frame> frames, Schema schema) {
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
    Joined joined = lastJoined;
    if (joined == null || !joined.key().equals(key)) {
      long baseT = frames.getFirst().t() - 1;
      joined =
          new Joined(key, real.upTo(baseT).plus(novelty.read(key, baseT, frames.getLast().t())));
      lastJoined = joined;
    }
    return joined.history();
  }

  /** Returns the datoms of a scan after t, in its history order. */
  List<Datom> select(Scan scan, long afterT) {
    List<Datom> datoms = new ArrayList<>();
    for (Frame frame : frames) {
      if (frame.t() > afterT) {
        datoms.addAll(frame.datoms());
      }
    }
    return Datoms.select(datoms, scan, schema);
  }

  /** Returns the last transaction at or before an instant, or -1. */
  long tAt(long instantMicros) {
    return novelty.tAt(instantMicros, Long.MAX_VALUE - 1);
  }
}
