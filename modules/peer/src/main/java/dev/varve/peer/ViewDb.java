package dev.varve.peer;

import dev.varve.db.Allowance;
import dev.varve.db.Db;
import dev.varve.model.Attribute;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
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
 * Shows only the facts added after a transaction. Names and lookup refs still resolve against the
 * whole database, so an old claim can be asked what is new about it.
 */
record SinceDb(Db whole, long afterT) implements Db {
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
    return new SinceDb(whole.asOf(earlierT), afterT);
  }

  @Override
  public Db with(Frame frame) {
    return new SinceDb(whole.with(frame), afterT);
  }

  @Override
  public @Nullable Attribute attribute(Object name) {
    return whole.attribute(name);
  }

  @Override
  public long resolve(Object entity) {
    return whole.resolve(entity);
  }

  @Override
  public @Nullable Object coerce(Attribute attribute, Object given) {
    return whole.coerce(attribute, given);
  }

  @Override
  public long lookup(int a, Object v) {
    return whole.lookup(a, v);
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
  public long estimate(Scan scan) {
    return whole.estimate(scan);
  }

  @Override
  public CompletableFuture<Unit> prefetch(List<Scan> scans) {
    return whole.prefetch(scans);
  }

  @Override
  public CompletableFuture<Long> tAt(long instantMicros) {
    return whole.tAt(instantMicros);
  }

  @Override
  public CompletableFuture<Db> pinned(List<Scan> scans, int[] soon, Allowance allowance) {
    return whole.pinned(scans, soon, allowance).thenApply(pinned -> new SinceDb(pinned, afterT));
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
