package dev.varve.db.rights;

import dev.varve.db.Db;
import dev.varve.db.Filtering;
import dev.varve.db.history.Datoms;
import dev.varve.db.memory.Allowance;
import dev.varve.index.run.TextRead;
import dev.varve.model.Attribute;
import dev.varve.model.Datom;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.model.VarveException;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A database value without the facts that are hidden from a viewer. */
public final class FilteredDb implements Filtering {
  /** The shares of an attribute that one value and a range are taken for. */
  private static final int VALUE_SHARE = 1000;

  private static final int RANGE_SHARE = 4;
  private static final int USUAL_REFS = 16;

  private final Db whole;
  private final Rights rights;

  FilteredDb(Db whole, Rights rights) {
    this.whole = whole;
    this.rights = rights;
  }

  @Override
  public Db over(Db copy) {
    return rights.filter(copy);
  }

  @Override
  public Db whole() {
    return whole;
  }

  public Rights rights() {
    return rights;
  }

  @Override
  public Db asOf(long earlierT) {
    return new FilteredDb(whole.asOf(earlierT), rights);
  }

  @Override
  public List<Datom> facts(long e) {
    return whole.facts(e).stream().filter(rights::shows).toList();
  }

  @Override
  public List<Datom> facts(long e, int a) {
    return isClosed(Scan.entity(e, a))
        ? List.of()
        : whole.facts(e, a).stream().filter(rights::shows).toList();
  }

  @Override
  public Iterator<Datom> scan(Scan scan) {
    return judged(scan, whole::scan, rights::shows);
  }

  @Override
  public Iterator<Datom> history(Scan scan, long afterT) {
    return judged(scan, part -> whole.history(part, afterT), rights::shows);
  }

  /**
   * Streams hidden datoms too, for a caller who asks {@link Rights#shows} of each, so that no step
   * has to pass over many. It fetches ahead what that will read.
   *
   * @param open reads the scan from the whole
   */
  public Iterator<Datom> unjudged(Scan scan, Function<Scan, Iterator<Datom>> open) {
    return judged(scan, open, unused -> true);
  }

  private Iterator<Datom> judged(
      Scan scan, Function<Scan, Iterator<Datom>> open, Predicate<Datom> test) {
    return isClosed(scan)
        ? Collections.emptyIterator()
        : new JudgedScan(rights, scan, open.apply(scan), test);
  }

  /** A frame that the rules have not judged could bring any record into view. */
  @Override
  public Db with(Frame frame) {
    throw new VarveException(ErrorCode.FORBIDDEN, "a filtered view takes no further transaction");
  }

  @Override
  public long lookup(int a, Object v) {
    Attribute attribute = schema().attribute(a);
    if (attribute != null && attribute.isUnique() && rights.readsAny(a)) {
      long e = whole.lookup(a, v);
      if (!rights.mayWithhold(e)) {
        return e != Ids.NONE && rights.reads(e, a) ? e : Ids.NONE;
      }
    }
    Datom holding = Datoms.poll(scan(Scan.value(a, v)));
    return holding == null ? Ids.NONE : holding.e();
  }

  /** Whoever sees all but what is withheld may see plans, which must not confirm a guess at it. */
  @Override
  public long estimate(Scan scan) {
    if (scan.a() != Scan.ANY && !rights.readsAny(scan.a())) {
      return 0;
    }
    if ((scan.from() == null && scan.to() == null) || !rights.withholdsAny(scan.a())) {
      return whole.estimate(scan);
    }
    return scan.a() == Scan.ANY
        ? USUAL_REFS
        : 1
            + whole.estimate(Scan.attribute(scan.a()))
                / (scan.soleValue() == null ? RANGE_SHARE : VALUE_SHARE);
  }

  /** Every withheld text is a candidate, so that no plan shows which words it has. */
  @Override
  public long @Nullable [] candidates(TextRead read) {
    if (!rights.readsAny(read.a())) {
      return new long[0];
    }
    long[] found = whole.candidates(read);
    if (found == null || !rights.withholdsAny(read.a())) {
      return found;
    }
    long[] all =
        LongStream.concat(Arrays.stream(found), rights.withheldFrom(read.a()))
            .sorted()
            .distinct()
            .toArray();
    return all.length > read.most() ? null : all;
  }

  @Override
  public CompletableFuture<Db> pinned(List<Scan> scans, Allowance allowance) {
    rights.prefetch(
        scans.stream()
            .filter(scan -> scan.firstE() == scan.lastE() && rights.dependsOnEntity(scan.a()))
            .map(Scan::firstE)
            .toList());
    return whole.pinned(scans, allowance).thenApply(rights::filter);
  }

  /** What is wholly hidden is not read, so that its size cannot fail a call. */
  private boolean isClosed(Scan scan) {
    return scan.a() != Scan.ANY
        && !(scan.firstE() == scan.lastE()
            ? rights.reads(scan.firstE(), scan.a())
            : rights.readsAny(scan.a()));
  }
}
