package dev.varve.db.rights;

import dev.varve.db.Db;
import dev.varve.db.DbSubset;
import dev.varve.model.Datom;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.model.VarveException;
import java.util.Iterator;
import java.util.List;

/** A database value whose every read has the whole answer, or is forbidden. */
final class StrictDb implements DbSubset {
  private final Db whole;
  private final Rights rights;
  private final Db filtered;

  StrictDb(Db whole, Rights rights) {
    this.whole = whole;
    this.rights = rights;
    this.filtered = rights.filter(whole);
  }

  @Override
  public Db whole() {
    return whole;
  }

  @Override
  public Db asOf(long earlierT) {
    return new StrictDb(whole.asOf(earlierT), rights);
  }

  @Override
  public Db with(Frame frame) {
    return filtered.with(frame);
  }

  @Override
  public List<Datom> facts(long e) {
    return whole.facts(e).stream().filter(this::requireShown).toList();
  }

  @Override
  public List<Datom> facts(long e, int a) {
    return whole.facts(e, a).stream().filter(this::requireShown).toList();
  }

  @Override
  public boolean exists(long e) {
    boolean isSeen = filtered.exists(e);
    require(isSeen || !whole.exists(e));
    return isSeen;
  }

  @Override
  public long lookup(int a, Object v) {
    require(rights.readsAny(a));
    long holder = filtered.lookup(a, v);
    require(holder != Ids.NONE || whole.lookup(a, v) == Ids.NONE);
    return holder;
  }

  @Override
  public Iterator<Datom> scan(Scan scan) {
    return new JudgedScan(rights, scan, whole.scan(searchable(scan)), this::requireShown);
  }

  @Override
  public Iterator<Datom> history(Scan scan, long afterT) {
    return new JudgedScan(
        rights, scan, whole.history(searchable(scan), afterT), this::requireShown);
  }

  @Override
  public long estimate(Scan scan) {
    return filtered.estimate(scan);
  }

  /**
   * A search of a hidden attribute is refused even if it finds nothing, or it would test a guess.
   */
  private Scan searchable(Scan scan) {
    require(
        scan.a() == Scan.ANY
            || (scan.from() == null && scan.to() == null)
            || rights.readsAny(scan.a()));
    return scan;
  }

  private boolean requireShown(Datom datom) {
    require(rights.shows(datom));
    return true;
  }

  private static void require(boolean isShown) {
    if (!isShown) {
      throw new VarveException(
          ErrorCode.FORBIDDEN,
          "a function or a spec reads facts that the policy hides from this caller",
          new HiddenFact());
    }
  }
}
