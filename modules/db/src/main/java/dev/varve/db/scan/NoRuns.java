package dev.varve.db.scan;

import dev.varve.index.run.Holding;
import dev.varve.index.run.Runs;
import dev.varve.model.Datom;
import dev.varve.model.Schema;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.roaringbitmap.RoaringBitmap;

/** The runs of a database that has indexed nothing. */
public final class NoRuns implements Runs {
  @Override
  public void families(RoaringBitmap families, long upToT, int maxDatoms, FamilyTaker taker) {}

  @Override
  public long indexedT() {
    return 0;
  }

  @Override
  public Schema schema() {
    return Schema.BUILT_IN;
  }

  @Override
  public long lastFamily() {
    return 0;
  }

  @Override
  public boolean mayHoldFamily(long family, long afterT, long upToT) {
    return false;
  }

  @Override
  public boolean mayHoldValue(int a, Object value, long afterT, long upToT) {
    return false;
  }

  @Override
  public long reachBack(long e, int a, long upToT, int runs) {
    return 0;
  }

  @Override
  public CompletableFuture<List<Holding>> holdings(Read read, boolean byEra) {
    return CompletableFuture.completedFuture(List.of());
  }

  @Override
  public long holdingsCost(Read read) {
    return 0;
  }

  @Override
  public CompletableFuture<List<Fetched>> fetch(List<Read> reads, int maxDatoms) {
    return CompletableFuture.completedFuture(
        Collections.nCopies(reads.size(), new Fetched(List.of(), true)));
  }

  @Override
  public Iterator<Datom> scan(Read read) {
    return Collections.emptyIterator();
  }

  @Override
  public CompletableFuture<List<Datom>> last(long e, int a, long upToT) {
    return CompletableFuture.completedFuture(List.of());
  }

  @Override
  public CompletableFuture<Long> tAt(long instantMicros) {
    return CompletableFuture.completedFuture(0L);
  }

  @Override
  public long estimate(Read read) {
    return 0;
  }

  @Override
  public CompletableFuture<List<Datom>> latest(List<Seek> seeks, long upToT) {
    return CompletableFuture.completedFuture(List.of());
  }
}
