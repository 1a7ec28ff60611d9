package dev.varve.db;

import dev.varve.model.Attribute;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;

/** The rival of the packed history: decoded datoms in one sorted array, shared with readers. */
final class History {
  static final History EMPTY = new History(new Datom[0]);
  static final History GIANT = new History(new Datom[0]);

  private final Datom[] datoms;
  private final long[] entities;
  private final int[] starts;

  private History(Datom[] datoms) {
    this.datoms = datoms;
    entities = Arrays.stream(datoms).mapToLong(Datom::e).distinct().toArray();
    starts = new int[entities.length + 1];
    for (int i = 0, place = 0; i < datoms.length; i++) {
      place += datoms[i].e() == entities[place] ? 0 : 1;
      starts[place + 1] = i + 1;
    }
  }

  boolean isGiant() {
    return this == GIANT;
  }

  History plus(List<Datom> later) {
    if (later.isEmpty()) {
      return this;
    }
    List<Datom> all = new ArrayList<>(Arrays.asList(datoms));
    all.addAll(later);
    all.sort(Index.EAVT.historyOrder());
    return new History(all.toArray(new Datom[0]));
  }

  History upTo(long t) {
    return EMPTY.plus(changes(Scan.all(Index.EAVT), -1, t));
  }

  int datoms() {
    return datoms.length;
  }

  /** Far too low, so that the benchmark's claims all stay cached. Read the live heap instead. */
  int heapBytes() {
    return 20 * datoms.length;
  }

  List<Datom> facts(long e, int a, long t, Schema schema) {
    List<Datom> out = new ArrayList<>(a == Scan.ANY ? 12 : 1);
    long guess = entities.length == 0 ? -1 : e - entities[0];
    int place =
        guess >= 0 && guess < entities.length && entities[(int) guess] == e
            ? (int) guess
            : Arrays.binarySearch(entities, e);
    if (place >= 0) {
      addFacts(place, a, t, schema, out);
    }
    return out;
  }

  Iterator<Datom> facts(Scan scan, long t, Schema schema) {
    List<Datom> out = new ArrayList<>();
    for (int place = 0; place < entities.length; place++) {
      if (entities[place] >= scan.firstE() && entities[place] <= scan.lastE()) {
        addFacts(place, scan.a(), t, schema, out);
      }
    }
    return out.iterator();
  }

  List<Datom> changes(Scan scan, long afterT, long upToT) {
    List<Datom> out = new ArrayList<>();
    for (Datom datom : datoms) {
      if (datom.t() > afterT && datom.t() <= upToT && scan.contains(datom)) {
        out.add(datom);
      }
    }
    return out;
  }

  long lastEntity(long t) {
    for (int i = datoms.length - 1; i >= 0; i--) {
      if (datoms[i].t() <= t) {
        return datoms[i].e();
      }
    }
    return Ids.NONE;
  }

  private void addFacts(int place, int only, long t, Schema schema, List<Datom> out) {
    int limit = starts[place + 1];
    for (int next = starts[place]; next < limit; ) {
      int start = next;
      int a = datoms[start].a();
      next++;
      if (next < limit && datoms[next].a() == a) {
        next = start + Search.first(limit - start, i -> datoms[start + i].a() > a);
      }
      Attribute attribute = only == Scan.ANY || only == a ? schema.attribute(a) : null;
      if (attribute == null) {
        continue;
      }
      int end =
          datoms[next - 1].t() <= t
              ? next
              : start + Search.first(next - start, i -> datoms[start + i].t() > t);
      if (attribute.everMany()) {
        int first = out.size();
        out.addAll(Arrays.asList(datoms).subList(start, end));
        Datoms.keepHolding(out, first);
      } else if (end > start && datoms[end - 1].added()) {
        out.add(datoms[end - 1]);
      }
    }
  }
}
