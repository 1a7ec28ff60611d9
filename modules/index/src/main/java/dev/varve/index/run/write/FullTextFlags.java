package dev.varve.index.run.write;

import dev.varve.index.run.format.Key;
import dev.varve.index.run.format.Order;
import dev.varve.index.run.read.Cursor;
import dev.varve.index.run.read.OpenRun;
import dev.varve.index.run.read.TextLookup;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Schema;
import dev.varve.model.ValueType;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The last fact of {@code db/fulltext} that a writer of runs has seen for each attribute.
 * Thread-safe.
 *
 * <p>The schema cannot say, since stored manifests leave those facts out of it. A writer that has
 * missed one only makes a run without an index, which searches scan until it is written again. So
 * no flush has to wait for an old run.
 */
public final class FullTextFlags {
  private final Map<Long, Datom> last = new ConcurrentHashMap<>();

  /** Takes in a run's facts. Blocks if it has any. */
  public void see(OpenRun run) {
    if (run.stats(BuiltIns.FULLTEXT) != null) {
      Key key = new Key().number(BuiltIns.FULLTEXT);
      for (Cursor facts : run.cursors(Order.AEVT, key.start(), key.end())) {
        while (facts.next()) {
          see(facts.rows.datom(facts.at));
        }
      }
    }
  }

  /** A frame is in the order of its entities, of which attributes are the first. */
  void see(Frame frame) {
    for (Frame.Cursor at = frame.cursor(); at.next() && Ids.family(at.e()) == Ids.SCHEMA_FAMILY; ) {
      if (at.a() == BuiltIns.FULLTEXT) {
        see(at.datom());
      }
    }
  }

  private void see(Datom fact) {
    last.merge(
        fact.e(),
        fact,
        (known, seen) ->
            seen.t() > known.t() || (seen.t() == known.t() && seen.added()) ? seen : known);
  }

  /** Tells whether a run lacks an index that it should have. */
  public boolean isLackedBy(OpenRun run, Schema schema) {
    return run.attributes().stream()
        .anyMatch(stats -> isOn(stats.a(), schema) && !TextLookup.isIndexed(run, stats.a()));
  }

  /**
   * Returns those of some attributes to index. One that is unheard of keeps an index that it has.
   */
  List<Integer> among(Collection<Integer> attributes, Schema schema, List<OpenRun> sources) {
    return attributes.stream()
        .filter(a ->
            last.containsKey((long) a)
                ? isOn(a, schema)
                : sources.stream().anyMatch(run -> TextLookup.isIndexed(run, a)))
        .toList();
  }

  /** Returns a number that rises whenever a newer fact is seen. */
  public long version() {
    return last.values().stream().mapToLong(fact -> 2 * fact.t() + (fact.added() ? 1 : 0)).sum();
  }

  private boolean isOn(int a, Schema schema) {
    Datom fact = last.get((long) a);
    return fact != null
        && fact.added()
        && fact.v().equals(true)
        && schema.attributeOf(a).type() == ValueType.STRING;
  }
}
