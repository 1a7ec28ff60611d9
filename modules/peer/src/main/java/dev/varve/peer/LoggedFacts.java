package dev.varve.peer;

import dev.varve.api.Fact;
import dev.varve.model.Frame;
import dev.varve.model.Schema;
import java.util.AbstractList;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/**
 * The facts of a very large transaction, decoded as they are iterated. As objects, a million of
 * them would take a quarter of a peer's heap. Access by position decodes them all, once.
 */
final class LoggedFacts extends AbstractList<Fact> {
  private static final int MOST_DECODED_AT_ONCE = 10_000;

  private final Schema schema;
  private final Frame frame;
  private volatile @Nullable List<Fact> decoded;

  private LoggedFacts(Schema schema, Frame frame) {
    this.schema = schema;
    this.frame = frame;
  }

  static List<Fact> of(Schema schema, Frame frame) {
    List<Fact> facts = new LoggedFacts(schema, frame);
    return facts.size() > MOST_DECODED_AT_ONCE ? facts : List.copyOf(facts);
  }

  @Override
  public int size() {
    return frame.datomCount();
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
    Frame.Cursor cursor = frame.cursor();
    return new Iterator<>() {
      private boolean more = cursor.next();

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
        more = cursor.next();
        return fact;
      }
    };
  }
}
