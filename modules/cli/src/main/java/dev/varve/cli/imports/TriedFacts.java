package dev.varve.cli.imports;

import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.model.Values;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.h2.mvstore.MVMap;
import org.h2.mvstore.type.LongDataType;

/** The datoms of the transactions that a dry run has accepted, kept on disk. */
final class TriedFacts {
  private record Field(long e, int a) {}

  /** The assertions that still hold, and the retractions of saved facts. */
  private final SortedDatoms net;

  /** The other assertions, with their retractions. A read of the present need not pass these. */
  private final SortedDatoms undone;

  private final MVMap<Long, Long> lastMembers;
  private long lastFamily;
  private long lastT;

  TriedFacts(ScratchStore store) {
    net = new SortedDatoms(store, "net");
    undone = new SortedDatoms(store, "undone");
    lastMembers = store.map("members", LongDataType.INSTANCE, LongDataType.INSTANCE);
  }

  /** Takes those of the next transaction. */
  void add(List<Datom> datoms) {
    Map<Field, Map<Object, Datom>> retracted = new HashMap<>();
    long previous = Ids.NONE;
    for (Datom datom : datoms) {
      lastT = datom.t();
      if (datom.added()) {
        net.add(datom);
      } else {
        retracted
            .computeIfAbsent(new Field(datom.e(), datom.a()), _ -> new TreeMap<>(Values::compare))
            .put(datom.v(), datom);
      }
      if (datom.e() != previous && !Ids.isTransaction(datom.e())) {
        previous = datom.e();
        lastFamily = Math.max(lastFamily, Ids.family(previous));
        if (Ids.member(previous) >= nextMember(Ids.family(previous))) {
          lastMembers.put(Ids.family(previous), (long) Ids.member(previous));
        }
      }
    }
    retracted.forEach(this::retract);
  }

  private void retract(Field field, Map<Object, Datom> retractions) {
    Iterator<Datom> held = net.ofEntities(field.a(), Scan.entity(field.e(), field.a()));
    while (held.hasNext() && !retractions.isEmpty()) {
      Datom fact = held.next();
      Datom retraction = fact.added() ? retractions.remove(fact.v()) : null;
      if (retraction != null) {
        net.remove(fact);
        undone.add(fact);
        undone.add(retraction);
      }
    }
    retractions.values().forEach(net::add);
  }

  long nextFamily() {
    return lastFamily + 1;
  }

  int nextMember(long family) {
    Long last = lastMembers.get(family);
    return last == null ? 0 : last.intValue() + 1;
  }

  /**
   * Returns the stretches that make up a scan, up to t. Each is in {@link Index#historyOrder}.
   *
   * @param isWhole if not, they need only show what holds at t
   */
  List<Iterator<Datom>> read(Scan scan, long afterT, long t, Schema schema, boolean isWhole) {
    List<Iterator<Datom>> parts = net.read(scan, afterT, t, schema);
    if (isWhole || t < lastT) {
      parts.addAll(undone.read(scan, afterT, t, schema));
    }
    return parts;
  }
}
