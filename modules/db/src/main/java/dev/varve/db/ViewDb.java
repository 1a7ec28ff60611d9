package dev.varve.db;

import dev.varve.db.memory.Allowance;
import dev.varve.index.run.TextRead;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Scan;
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
 * @param isHistory whether a unique value stands for the one entity that has ever had it, so that
 *     the past of a retracted record can be asked for by name
 */
public record ViewDb(Db whole, long afterT, boolean isHistory) implements DbSubset {
  @Override
  public Db asOf(long earlierT) {
    return new ViewDb(whole.asOf(earlierT), afterT, isHistory);
  }

  @Override
  public Db with(Frame frame) {
    return new ViewDb(whole.with(frame), afterT, isHistory);
  }

  @Override
  public long lookup(int a, Object v) {
    return isHistory ? PastHolders.only(whole, a, v) : whole.lookup(a, v);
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
  public long @Nullable [] candidates(TextRead read) {
    return whole.candidates(read);
  }

  @Override
  public long estimate(Scan scan) {
    return whole.estimate(scan);
  }

  @Override
  public CompletableFuture<Db> pinned(List<Scan> scans, Allowance allowance) {
    return whole
        .pinned(scans, allowance)
        .thenApply(pinned -> new ViewDb(pinned, afterT, isHistory));
  }

  private boolean isNew(Datom datom) {
    return datom.t() > afterT;
  }
}
