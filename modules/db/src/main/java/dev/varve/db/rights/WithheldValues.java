package dev.varve.db.rights;

import dev.varve.db.Db;
import dev.varve.db.history.Field;
import dev.varve.db.history.HeapSize;
import dev.varve.model.Datom;
import dev.varve.model.Scan;
import dev.varve.model.Values;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Tells which datoms of one database value are {@link Withheld}. A mark does not hold its value, so
 * this finds that in its field's history, once for all the datoms of the field. Thread-safe.
 */
final class WithheldValues {
  private static final int MOST_KEPT_BYTES = 256 << 10;
  private static final int VALUE_BYTES = 256;

  private final Db db;
  private final Withheld withheld;

  /** Each marked value of a field, and for each t that asserted it, whether that is withheld. */
  private final Map<Field, Map<Object, NavigableMap<Long, Boolean>>> fields =
      new ConcurrentHashMap<>();

  private final AtomicLong keptBytes = new AtomicLong();

  WithheldValues(Db db, Withheld withheld) {
    this.db = db;
    this.withheld = withheld;
  }

  boolean hides(Datom datom) {
    long heldT = datom.added() ? datom.t() : datom.t() - 1;
    List<Integer> sources = db.schema().attributeOf(datom.a()).tupleAttributes();
    for (int slot = 0; slot < sources.size(); slot++) {
      Object v = ((List<?>) datom.v()).get(slot);
      if (v != null && hides(datom.e(), sources.get(slot), v, heldT)) {
        return true;
      }
    }
    return (!datom.added() || withheld.touches(datom.e(), datom.a(), heldT))
        && hides(datom.e(), datom.a(), datom.v(), heldT);
  }

  private boolean hides(long e, int a, Object v, long heldT) {
    NavigableMap<Long, Boolean> assertions = withheld.touches(e, a) ? marked(e, a).get(v) : null;
    if (assertions == null) {
      return false;
    }
    Map.Entry<Long, Boolean> last = assertions.floorEntry(heldT);
    return last == null || last.getValue();
  }

  private Map<Object, NavigableMap<Long, Boolean>> marked(long e, int a) {
    Field field = new Field(e, a);
    Map<Object, NavigableMap<Long, Boolean>> marked = fields.get(field);
    if (marked == null) {
      marked = read(e, a);
      long bytes = marked.keySet().stream().mapToLong(v -> VALUE_BYTES + HeapSize.ofValue(v)).sum();
      if (keptBytes.addAndGet(bytes) > MOST_KEPT_BYTES) {
        fields.clear();
        keptBytes.set(0);
      }
      fields.put(field, marked);
    }
    return marked;
  }

  private Map<Object, NavigableMap<Long, Boolean>> read(long e, int a) {
    Scan field = Scan.entity(e, a);
    Map<Long, List<Object>> byT = new HashMap<>();
    db.history(field, -1)
        .forEachRemaining(datom -> {
          if (datom.added() && withheld.touches(e, a, datom.t())) {
            byT.computeIfAbsent(datom.t(), unused -> new ArrayList<>()).add(datom.v());
          }
        });
    Map<Object, NavigableMap<Long, Boolean>> marked = new TreeMap<>(Values::compare);
    byT.forEach((t, values) ->
        Withheld.named(e, a, t, values)
            .forEach((tuple, v) -> {
              if (withheld.contains(tuple)) {
                marked.computeIfAbsent(v, unused -> new TreeMap<>()).put(t, true);
              }
            }));
    db.history(field, -1)
        .forEachRemaining(datom -> {
          NavigableMap<Long, Boolean> assertions = datom.added() ? marked.get(datom.v()) : null;
          if (assertions != null) {
            assertions.putIfAbsent(datom.t(), false);
          }
        });
    return marked;
  }
}
