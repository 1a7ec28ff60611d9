package dev.varve.peer;

import dev.varve.api.Fact;
import dev.varve.api.Provenance;
import dev.varve.db.history.HeapSize;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Schema;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The facts of a transaction of the log. Those of a large one are decoded as they are iterated. As
 * objects, a million of them would take a quarter of a peer's heap. Access by position decodes them
 * all, once.
 */
public final class LoggedFacts extends AbstractList<Fact> {
  private static final int MOST_DECODED_AT_ONCE = 10_000;
  private static final int MOST_BYTES_DECODED_AT_ONCE = 1 << 20;

  /** Up to this much that is left of a transaction is copied, so that it keeps no large frame. */
  private static final int MOST_BYTES_COPIED = 4 << 20;

  private static final Set<Integer> STAMP =
      Set.of(BuiltIns.TX_INSTANT, BuiltIns.TX_AUTHOR, BuiltIns.TX_USER, BuiltIns.TX_REASON);

  private final Schema schema;
  private final Frame frame;

  /** The places in the frame that are left out. */
  private final BitSet hidden;

  private final int size;
  private volatile @Nullable List<Fact> decoded;

  private LoggedFacts(Schema schema, Frame frame, BitSet hidden) {
    this.schema = schema;
    this.frame = frame;
    this.hidden = hidden;
    size = frame.datomCount() - hidden.cardinality();
  }

  static LoggedFacts of(Schema schema, Frame frame) {
    LoggedFacts facts = new LoggedFacts(schema, frame, new BitSet(0));
    if (facts.size() <= MOST_DECODED_AT_ONCE
        && frame.bytes().length <= MOST_BYTES_DECODED_AT_ONCE) {
      facts.decoded = List.copyOf(facts);
    }
    return facts;
  }

  /** Returns about how much heap it takes to keep the facts of a transaction of the log. */
  public static long heapBytes(List<Fact> facts) {
    if (facts instanceof LoggedFacts logged) {
      List<Fact> all = logged.decoded;
      return logged.frame.bytes().length + (all == null ? 0 : heapBytes(all));
    }
    return facts.stream().mapToLong(LoggedFacts::heapBytes).sum();
  }

  private static long heapBytes(Fact fact) {
    return (long) HeapSize.DATOM_BYTES + HeapSize.ofValue(fact.v());
  }

  Frame frame() {
    return frame;
  }

  /** Leaves out the facts at some places in the frame. */
  LoggedFacts without(BitSet places) {
    return new LoggedFacts(schema, frame, places);
  }

  /** Returns the same facts, apart from their frame if they are few. */
  List<Fact> compact() {
    List<Fact> copy = new ArrayList<>();
    long bytes = 0;
    for (Fact fact : this) {
      bytes += heapBytes(fact);
      if (bytes > MOST_BYTES_COPIED) {
        return this;
      }
      copy.add(fact);
    }
    return Collections.unmodifiableList(copy);
  }

  Provenance provenance() {
    List<Datom> stamp = new ArrayList<>();
    int place = 0;
    for (Frame.Cursor at = frame.cursor(); at.next(); place++) {
      if (at.e() == Ids.transaction(frame.t()) && STAMP.contains(at.a()) && !hidden.get(place)) {
        stamp.add(at.datom());
      }
    }
    return Provenance.of(frame.t(), stamp);
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public Fact get(int index) {
    List<Fact> all = decoded;
    if (all == null) {
      all = List.copyOf(this);
      decoded = all;
    }
    return all.get(index);
  }

  @Override
  public Iterator<Fact> iterator() {
    List<Fact> all = decoded;
    return all != null ? all.iterator() : new Decoder();
  }

  private final class Decoder implements Iterator<Fact> {
    private final Frame.Cursor cursor = frame.cursor();
    private int place;
    private boolean more = advance();

    @Override
    public boolean hasNext() {
      return more;
    }

    @Override
    public Fact next() {
      if (!more) {
        throw new NoSuchElementException();
      }
      Fact fact = FactRows.fact(schema, cursor.datom());
      more = advance();
      return fact;
    }

    private boolean advance() {
      while (cursor.next()) {
        if (!hidden.get(place++)) {
          return true;
        }
      }
      return false;
    }
  }
}
