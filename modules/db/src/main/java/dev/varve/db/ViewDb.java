package dev.varve.db;

import dev.varve.db.memory.Allowance;
import dev.varve.index.run.TextRead;
import dev.varve.model.Attribute;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.runtime.Unit;
import java.util.Iterator;
import java.util.List;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.concurrent.CompletableFuture;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * A since view or a history view of a database value. Names and lookup refs resolve against the
 * whole database, so an old claim can be asked what is new about it.
 *
 * @param afterT only what was added after this transaction is shown
 * @param isHistory whether a unique value that nobody holds stands for its last holder, so that the
 *     past of a retracted record can be asked for by name
 */
public record ViewDb(Db whole, long afterT, boolean isHistory) implements Db {
  @Override
  public long t() {
    return whole.t();
  }

  @Override
  public Schema schema() {
    return whole.schema();
  }

  @Override
  public Db asOf(long earlierT) {
    return new ViewDb(whole.asOf(earlierT), afterT, isHistory);
  }

  @Override
  public Db with(Frame frame) {
    return new ViewDb(whole.with(frame), afterT, isHistory);
  }

  @Override
  public @Nullable Attribute attribute(Object name) {
    return whole.attribute(name);
  }

  @Override
  public long entity(Keyword ident) {
    return whole.entity(ident);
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
  public long lookup(int a, Object v) {
    long holder = whole.lookup(a, v);
    if (holder != Ids.NONE || !isHistory) {
      return holder;
    }
    Datom last = null;
    for (Iterator<Datom> past = whole.history(Scan.value(a, v), 0); past.hasNext(); ) {
      Datom datom = past.next();
      last = last == null || datom.t() > last.t() ? datom : last;
    }
    return last == null ? Ids.NONE : last.e();
  }

  @Override
  public List<Datom> facts(long e) {
    return whole.facts(e).stream().filter(this::isNew).toList();
  }

  @Override
  public List<Datom> facts(long e, int a) {
    return whole.facts(e, a).stream().filter(this::isNew).toList();
  }

  @Override
  public Iterator<Integer> attributesOf(long e) {
    return StreamSupport.stream(
            Spliterators.spliteratorUnknownSize(whole.attributesOf(e), Spliterator.ORDERED), false)
        .filter(a -> scan(Scan.entity(e, a)).hasNext())
        .iterator();
  }

  @Override
  public Iterator<Datom> scan(Scan scan) {
    return StreamSupport.stream(
            Spliterators.spliteratorUnknownSize(whole.scan(scan), Spliterator.ORDERED), false)
        .filter(this::isNew)
        .iterator();
  }

  @Override
  public Iterator<Datom> history(Scan scan, long alsoAfterT) {
    return whole.history(scan, Math.max(afterT, alsoAfterT));
  }

  @Override
  public long @Nullable [] candidates(TextRead read) {
    return whole.candidates(read);
  }

  @Override
  public long estimate(Scan scan) {
    return whole.estimate(scan);
  }

  @Override
  public CompletableFuture<Unit> prefetch(List<Scan> scans) {
    return whole.prefetch(scans);
  }

  @Override
  public CompletableFuture<Long> tAt(long instantMicros, List<Scan> lookups) {
    return whole.tAt(instantMicros, lookups);
  }

  @Override
  public CompletableFuture<Db> pinned(List<Scan> scans, int[] soon, Allowance allowance) {
    return whole
        .pinned(scans, soon, allowance)
        .thenApply(pinned -> new ViewDb(pinned, afterT, isHistory));
  }

  @Override
  public Allowance allowance() {
    return whole.allowance();
  }

  @Override
  public long nextFamily() {
    return whole.nextFamily();
  }

  @Override
  public int nextMember(long family) {
    return whole.nextMember(family);
  }

  private boolean isNew(Datom datom) {
    return datom.t() > afterT;
  }
}
