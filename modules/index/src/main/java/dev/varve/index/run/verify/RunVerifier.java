package dev.varve.index.run.verify;

import dev.varve.index.run.Holding;
import dev.varve.index.run.ParallelTasks;
import dev.varve.index.run.RunRef;
import dev.varve.index.run.Runs;
import dev.varve.index.run.format.AttributeStats;
import dev.varve.index.run.format.CommonValue;
import dev.varve.index.run.format.DatomRows;
import dev.varve.index.run.format.Key;
import dev.varve.index.run.format.KeyRange;
import dev.varve.index.run.format.Layout;
import dev.varve.index.run.format.LongValues;
import dev.varve.index.run.format.Order;
import dev.varve.index.run.format.ValueFilter;
import dev.varve.index.run.read.Cursor;
import dev.varve.index.run.read.HoldingBuilder;
import dev.varve.index.run.read.OpenRun;
import dev.varve.index.run.read.RunInput.Sample;
import dev.varve.index.run.read.RunOpener;
import dev.varve.index.run.write.Census;
import dev.varve.index.run.write.OrderCheck;
import dev.varve.index.run.write.RunBuilder;
import dev.varve.model.BuiltIns;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads a run back in full, and holds each part of it against the others. That takes in everything
 * by which a read passes over datoms: the directory, the retired sections, filters, bitmaps, counts
 * and dates. Only the estimates of distinct and frequent values, which choose plans, are left out.
 *
 * <p>An instance reads one range of one order, and their findings add up.
 */
public final class RunVerifier {
  private static final int RANGES_PER_CORE = 2;

  private final OpenRun run;
  private final Layout layout;
  private final Census census = new Census();
  private final OrderCheck audit;
  private final @Nullable OrderCheck keyed;
  private final SharedFilters shared;
  private final Map<Integer, ValueFilter> filters = new HashMap<>();

  private RunVerifier(OpenRun run, @Nullable KeyedDigest key, SharedFilters shared) {
    this.shared = shared;
    this.run = run;
    this.layout = Layout.of(run.attributes());
    this.audit = new OrderCheck(layout);
    this.keyed = key == null ? null : new OrderCheck(layout, key.ofRows());
  }

  /**
   * Reads every order of a run back, and checks it against the others, the manifest, the filters
   * and the reference's count and digest. Blocks.
   *
   * @throws VarveException corrupt, naming what differs
   */
  public static void verify(RunOpener opener, RunRef run) {
    verify(opener.host(), opener.openOne(run), null);
  }

  /**
   * As {@link #verify(RunOpener, RunRef)}, for a run that may be forged. Its orders must agree
   * under a key too.
   *
   * @return the digest of its datoms under that key, to hold against the log's
   */
  public static long verify(RunOpener opener, RunRef run, KeyedDigest key) {
    return verify(opener.host(), opener.openOne(run), key);
  }

  private static long verify(Host host, OpenRun run, @Nullable KeyedDigest key) {
    CheckedSection.checkDirectory(run);
    SharedFilters filters = new SharedFilters(host, run);
    List<Supplier<RunVerifier>> tasks = new ArrayList<>();
    for (Order order : Order.values()) {
      List<byte[]> bounds = bounds(run, order, RANGES_PER_CORE * host.cores());
      for (int i = 1; i < bounds.size(); i++) {
        byte[] from = bounds.get(i - 1);
        byte[] to = bounds.get(i);
        tasks.add(() -> new RunVerifier(run, key, filters).read(order, from, to));
      }
    }
    RunVerifier all = new RunVerifier(run, key, filters);
    for (RunVerifier part : ParallelTasks.run(host, host.cores(), tasks)) {
      all.audit.add(part.audit);
      all.census.add(part.census);
      if (all.keyed != null && part.keyed != null) {
        all.keyed.add(part.keyed);
      }
    }
    all.audit.check(run.ref.job(), run.ref.datoms(), run.ref.digest());
    all.checkManifest(host);
    TextIndexCheck.verify(run);
    OrderCheck strongest = all.keyed == null ? all.audit : all.keyed;
    strongest.check(run.ref.job(), run.ref.datoms(), strongest.digestOfEavt());
    return strongest.digestOfEavt();
  }

  /** Cuts an order's keys into ranges, each with about one of so many shares of the run's rows. */
  private static List<byte[]> bounds(OpenRun run, Order order, int shares) {
    List<Sample> samples = new ArrayList<>(run.samples(order));
    samples.sort(Comparator.comparing(Sample::key, Key::compare));
    List<byte[]> bounds = new ArrayList<>(List.of(Key.LOWEST));
    long rows = 0;
    for (Sample sample : samples) {
      if (rows > run.ref.datoms() / shares) {
        bounds.add(sample.key());
        rows = 0;
      }
      rows += sample.rows();
    }
    bounds.add(Key.highest());
    return bounds;
  }

  /**
   * A read of the present skips the retired section. That is right only if the section consists of
   * assertions, each followed by its retraction with no live row between them.
   */
  private RunVerifier read(Order order, byte[] from, byte[] to) {
    Cursor live = section(order, order.live(), from, to);
    Cursor retired = section(order, order.retired(), from, to);
    boolean moreLive = live.next();
    while (retired.next()) {
      DatomRows rows = retired.rows;
      int i = retired.at;
      while (moreLive && order.compare(live.rows, live.at, rows, i) < 0) {
        moreLive = live.next();
      }
      check(
          order != Order.EAVT
              && rows.added(i)
              && !LongValues.isPointer(rows, i)
              && retired.next()
              && RunBuilder.retracts(retired.rows, retired.at, rows, i)
              && (!moreLive || order.compare(retired.rows, retired.at, live.rows, live.at) < 0),
          "what it marks as retired");
    }
    while (moreLive) {
      moreLive = live.next();
    }
    filters.clear();
    return this;
  }

  private Cursor section(Order order, int section, byte[] from, byte[] to) {
    return CheckedSection.rows(run, order, section, from, to, rows -> see(order, section, rows));
  }

  private void see(Order order, int section, DatomRows rows) {
    audit.see(order, section, rows);
    if (keyed != null) {
      keyed.see(order, section, rows);
    }
    census.see(order, section, rows);
    for (int i = 0; i < rows.size; i++) {
      check(run.overlaps(rows.t(i) - 1, rows.t(i)), "its stretch of time");
      if (order == Order.EAVT && rows.a[i] == BuiltIns.TX_INSTANT) {
        checkDate(rows.t(i), rows.body(i).readSigned());
      }
    }
    if (order == Order.AVET) {
      checkFilters(rows);
    }
  }

  private void checkDate(long t, long micros) {
    check(t != run.ref.afterT() + 1 || micros == run.firstInstantMicros, "its dates");
    check(t != run.ref.lastT() || micros == run.lastInstantMicros, "its dates");
  }

  private void checkFilters(DatomRows rows) {
    for (int i = 0; i < rows.size; i++) {
      AttributeStats stats = run.stats(rows.a[i]);
      if (stats != null && stats.filterWords() > 0) {
        check(filterOf(stats).mayHold(Key.hash(rows, i)), "a filter");
      }
    }
  }

  /** The two sections take turns, so the last few filters are kept. All could take gigabytes. */
  private ValueFilter filterOf(AttributeStats stats) {
    filters.keySet().removeIf(a -> a < stats.a() && filters.size() > 2);
    return filters.computeIfAbsent(stats.a(), unused -> shared.get(stats));
  }

  /** Checks what reads rely on to pass over a run or a section. */
  private void checkManifest(Host host) {
    check(census.families.equals(run.families), "its bitmap of families");
    check(run.zones.isEmpty() || census.zones().equals(run.zones), "its ranges of entities");
    for (AttributeStats stats : run.attributes()) {
      // Filters and dates have been held against AVET, which proves nothing of what it lacks.
      check(stats.inAvet() || stats.filterWords() == 0, "a filter");
      check(stats.inAvet() || stats.a() != BuiltIns.TX_INSTANT, "its dates");
    }
    List<Supplier<Unit>> tasks = new ArrayList<>();
    run.commonValues.forEach(common -> tasks.add(() -> checkHolders(common)));
    ParallelTasks.run(host, host.cores(), tasks);
    check(census.schemaDatoms().equals(run.schemaDatoms), "its schema");
    check(exact(census.stats(layout, Map.of())).equals(exact(run.attributes())), "its counts");
  }

  private Unit checkHolders(CommonValue common) {
    Runs.Read history =
        CommonValue.history(common.a(), common.value(), layout.holds(Order.VAET, common.a()));
    check(
        layout.holds(Order.of(history.scan().index()), common.a())
            && KeyRange.of(history).from().length < Key.MAX_BYTES,
        "the keys of a common value");
    List<Holding> eras =
        HoldingBuilder.gather(history, List.of(run), run.ref.afterT(), run.ref.lastT());
    check(
        eras.equals(common.read(run, true).get())
            && List.of(Holding.joined(eras)).equals(common.read(run, false).get()),
        "the holders of a common value");
    return Unit.UNIT;
  }

  private static List<List<Object>> exact(List<AttributeStats> attributes) {
    return attributes.stream()
        .map(stats ->
            List.<Object>of(
                stats.a(), stats.datoms(), stats.pointers(), Arrays.toString(stats.retired())))
        .toList();
  }

  private void check(boolean agrees, String what) {
    CheckedSection.check(run, agrees, what);
  }
}
