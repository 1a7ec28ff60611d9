package dev.varve.cli.imports;

import dev.varve.db.Db;
import dev.varve.db.Names;
import dev.varve.db.history.Datoms;
import dev.varve.db.memory.Allowance;
import dev.varve.model.Attribute;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Keyword;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.model.VarveException;
import dev.varve.runtime.Unit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A real database, followed by the transactions of a dry run. A chain of {@link Db#with} would hold
 * them all in memory, and link them again for each one.
 *
 * @param pending the datoms that were given to {@link #with}, which are not among the tried ones
 */
record TriedDb(Db real, TriedFacts tried, List<Datom> pending, long t, Schema schema)
    implements Db {
  static TriedDb after(Db real, TriedFacts tried) {
    return new TriedDb(real, tried, List.of(), real.t(), real.schema());
  }

  /** Keeps the transaction that follows the newest value. */
  TriedDb accept(Frame frame) {
    List<Datom> datoms = frame.datoms();
    tried.add(datoms);
    return new TriedDb(real, tried, List.of(), frame.t(), schema.with(datoms));
  }

  @Override
  public Db with(Frame frame) {
    List<Datom> datoms = new ArrayList<>(pending);
    datoms.addAll(frame.datoms());
    return new TriedDb(real, tried, datoms, frame.t(), schema.with(datoms));
  }

  @Override
  public Db asOf(long earlierT) {
    return earlierT <= real.t()
        ? real.asOf(earlierT)
        : new TriedDb(real, tried, pending, earlierT, schema.asOf(earlierT));
  }

  @Override
  public Iterator<Datom> scan(Scan scan) {
    // All that holds in the real database is older than what was tried, so it can stand as history.
    Iterator<Datom> history = joined(scan, -1, false, () -> real.scan(scan));
    return Datoms.holding(history, scan.index(), unused -> {}, () -> {}, null);
  }

  @Override
  public Iterator<Datom> history(Scan scan, long afterT) {
    return joined(scan, afterT, true, () -> real.history(scan, afterT));
  }

  private Iterator<Datom> joined(
      Scan scan, long afterT, boolean isWhole, Supplier<Iterator<Datom>> saved) {
    long keptT = pending.isEmpty() ? t : Math.min(t, pending.getFirst().t() - 1);
    List<Iterator<Datom>> parts = tried.read(scan, afterT, keptT, schema, isWhole);
    if (mayBeSaved(scan)) {
      parts.add(saved.get());
    }
    if (!pending.isEmpty()) {
      parts.add(
          Datoms.select(pending, scan, schema).stream()
              .filter(datom -> datom.t() > afterT && datom.t() <= t)
              .iterator());
    }
    return switch (parts.size()) {
      case 0 -> Collections.emptyIterator();
      case 1 -> parts.getFirst();
      default -> Datoms.merge(parts, scan.index().historyOrder());
    };
  }

  private boolean mayBeSaved(Scan scan) {
    return (scan.a() == Scan.ANY || real.schema().attribute(scan.a()) != null)
        && !(scan.firstE() == scan.lastE() && isNew(scan.firstE()))
        && !(scan.index() == Index.VAET && scan.soleValue() instanceof Long e && isNew(e));
  }

  private boolean isNew(long e) {
    return Ids.isTransaction(e) ? Ids.t(e) > real.t() : Ids.family(e) >= real.nextFamily();
  }

  @Override
  public long lookup(int a, Object v) {
    Iterator<Datom> holders = scan(Scan.value(a, v));
    return holders.hasNext() ? holders.next().e() : Ids.NONE;
  }

  @Override
  public List<Datom> facts(long e) {
    return facts(e, Scan.ANY);
  }

  @Override
  public List<Datom> facts(long e, int a) {
    List<Datom> facts = new ArrayList<>();
    scan(Scan.entity(e, a)).forEachRemaining(facts::add);
    return facts;
  }

  @Override
  public Iterator<Integer> attributesOf(long e) {
    return facts(e).stream().map(Datom::a).distinct().iterator();
  }

  @Override
  public long nextFamily() {
    long next = Math.max(real.nextFamily(), tried.nextFamily());
    for (Datom datom : pending) {
      next = Ids.isTransaction(datom.e()) ? next : Math.max(next, Ids.family(datom.e()) + 1);
    }
    return next;
  }

  @Override
  public int nextMember(long family) {
    int next =
        Math.max(
            family < real.nextFamily() ? real.nextMember(family) : 0, tried.nextMember(family));
    for (Datom datom : pending) {
      next = Ids.family(datom.e()) == family ? Math.max(next, Ids.member(datom.e()) + 1) : next;
    }
    return next;
  }

  @Override
  public @Nullable Attribute attribute(Object name) {
    Attribute known = Names.attribute(schema, name);
    return known != null ? known : real.attribute(name);
  }

  @Override
  public long entity(Keyword ident) {
    long e = schema.entity(ident);
    return e != Ids.NONE ? e : real.entity(ident);
  }

  @Override
  public long resolve(Object entity) {
    return Names.resolve(this, entity);
  }

  @Override
  public @Nullable Object coerce(Attribute attribute, Object given) {
    return Names.coerce(this, attribute, given);
  }

  @Override
  public long estimate(Scan scan) {
    return mayBeSaved(scan) ? real.estimate(scan) : 0;
  }

  @Override
  public CompletableFuture<Unit> prefetch(List<Scan> scans) {
    return real.prefetch(scans.stream().filter(this::mayBeSaved).toList());
  }

  @Override
  public CompletableFuture<Long> tAt(long instantMicros, List<Scan> lookups) {
    throw VarveException.invalid("a dry run cannot try a function that looks up a past date");
  }

  @Override
  public Allowance allowance() {
    return real.allowance();
  }
}
