package dev.varve.audit.verify;

import dev.varve.audit.source.DatabaseSource;
import dev.varve.index.log.LogBlock;
import dev.varve.index.log.SealedLog;
import dev.varve.index.log.SealedReader;
import dev.varve.index.log.Stretch;
import dev.varve.index.root.Catalog;
import dev.varve.index.run.DatomDigest;
import dev.varve.index.run.RunRef;
import dev.varve.index.run.verify.KeyedDigest;
import dev.varve.index.run.verify.RunVerifier;
import dev.varve.model.Frame;
import dev.varve.model.Position;
import dev.varve.model.Schema;
import dev.varve.model.VarveException;
import dev.varve.model.merkle.Frontier;
import dev.varve.runtime.Unit;
import dev.varve.storage.SegmentId;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Holds the sealed log against its Merkle tree, and every order of every run against the log. It
 * remembers what it has read, so that going on from a newer catalog costs only what is new.
 */
final class ContentCheck {
  /** The count of some datoms, their stored digest, and their digest under this check's key. */
  private record Sum(long datoms, long digest, long keyed) {
    static final Sum NONE = new Sum(0, 0, 0);

    Sum plus(Sum other) {
      return new Sum(datoms + other.datoms, digest + other.digest, keyed + other.keyed);
    }
  }

  /**
   * What a stretch was found to hold.
   *
   * @param sums by the last t of each part that lies in one run. Runs only ever merge, so these
   *     parts fit any later catalog too
   */
  private record Replayed(Frontier before, Frontier after, NavigableMap<Long, Sum> sums) {}

  private final DatabaseSource source;
  private final Findings findings;
  private final SealedReader sealed;
  private final Set<SegmentId.Job> trusted;
  private final Set<SegmentId.Job> read = ConcurrentHashMap.newKeySet();
  private final Map<Stretch, Replayed> replayed = new ConcurrentHashMap<>();
  private final Consumer<Frame> witness;
  private final KeyedDigest key;
  private final Map<SegmentId.Job, Long> keyedDigests = new ConcurrentHashMap<>();

  /**
   * Takes the jobs that an earlier check has passed, and that need no reading for their own sake.
   *
   * @param witness sees each transaction that is read, on any thread and in any order
   */
  ContentCheck(
      DatabaseSource source,
      Findings findings,
      Set<SegmentId.Job> trusted,
      Consumer<Frame> witness) {
    this.witness = witness;
    this.source = source;
    this.findings = findings;
    this.sealed = new SealedReader(source.host, source.segments);
    this.trusted = trusted;
    this.key = new KeyedDigest(source.host);
  }

  void run(Catalog catalog) {
    List<RunRef> runs =
        catalog.root().runs().stream().filter(run -> !trusted.contains(run.job())).toList();
    List<Stretch> stretches =
        catalog.log().stretches().reversed().stream()
            .filter(s -> !read.contains(s.job()))
            .filter(
                s -> !trusted.contains(s.job()) || runs.stream().anyMatch(run -> overlap(run, s)))
            .toList();
    int cores = source.host.cores();
    LongConsumer logDone =
        findings.stage(
            "Checking the log",
            stretches.stream().mapToLong(s -> s.lastT() - s.afterT()).sum(),
            "sealed transactions");
    source.forEach(
        stretches,
        cores,
        stretch -> once(stretch.job(), name(stretch), () -> replay(catalog, stretch, logDone)));
    chain(catalog.log());

    List<RunRef> unread =
        runs.reversed().stream().filter(run -> !read.contains(run.job())).toList();
    LongConsumer runsDone =
        findings.stage(
            "Checking the indexes", unread.stream().mapToLong(RunRef::datoms).sum(), "facts");
    // A large run fills the cores by itself, and a second fills them while that one ends.
    source.forEach(
        unread,
        Math.min(cores, 2),
        run -> {
          once(
              run.job(),
              name(run),
              () -> keyedDigests.put(run.job(), RunVerifier.verify(source.runs, run, key)));
          runsDone.accept(run.datoms());
        });
    runs.forEach(run -> compare(run, catalog.log()));
    // The schema comes from every run, and one that cannot be read has been reported.
    if (runs.stream().allMatch(run -> keyedDigests.containsKey(run.job()))) {
      findings.check("the schema", () -> checkLayouts(catalog, runs));
    }
  }

  private void checkLayouts(Catalog catalog, List<RunRef> runs) {
    Schema schema = source.host.await(source.runs.open(catalog.root().runs())).schema();
    runs.forEach(run -> findings.check(name(run), () -> source.runs.verifyLayout(run, schema)));
  }

  private void once(SegmentId.Job job, String name, Runnable check) {
    findings.check(
        name,
        () ->
            source.reading(
                job,
                () -> {
                  check.run();
                  return Unit.UNIT;
                }));
    read.add(job);
  }

  private void replay(Catalog catalog, Stretch stretch, LongConsumer done) {
    TreeSet<Long> ends = new TreeSet<>(List.of(stretch.lastT()));
    catalog.root().runs().forEach(run -> ends.add(run.lastT()));
    NavigableMap<Long, Sum> sums = new TreeMap<>();
    long[] instant = {Position.NEVER};
    Frontier before = sealed.treeBefore(stretch);
    Frontier after =
        sealed.replay(
            List.of(stretch),
            before,
            frame -> {
              if (frame.instantMicros() <= instant[0]) {
                throw VarveException.corrupt(
                    "transaction " + frame.t() + " is no later than the one before it");
              }
              instant[0] = frame.instantMicros();
              witness.accept(frame);
              sums.merge(
                  ends.ceiling(frame.t()),
                  new Sum(frame.datomCount(), DatomDigest.of(frame), key.of(frame)),
                  Sum::plus);
              if (frame.t() % 4096 == 0) {
                done.accept(4096);
              }
            });
    replayed.put(stretch, new Replayed(before, after, sums));
  }

  /** Each stretch must end in the tree that the next starts with, and the last in the catalog's. */
  private void chain(SealedLog log) {
    List<Stretch> stretches = log.stretches();
    for (int i = 0; i < stretches.size(); i++) {
      Stretch stretch = stretches.get(i);
      Replayed found = replayed.get(stretch);
      Stretch previous = i == 0 ? null : stretches.get(i - 1);
      Stretch next = i + 1 == stretches.size() ? null : stretches.get(i + 1);
      if (found == null) {
        continue;
      }
      findings.check(
          name(stretch),
          () -> {
            if (!found.after.equals(next == null ? log.tree() : treeBefore(next))) {
              throw VarveException.corrupt(
                  "its transactions do not match the Merkle tree that follows them");
            }
            // Where the stretch before was taken on trust, its last block says how it ends.
            if (previous != null && !read.contains(previous.job())) {
              LogBlock last = sealed.blockHolding(log, previous.lastT());
              if (!last.before().plus(last.frames()).equals(found.before)) {
                throw VarveException.corrupt(
                    "it does not continue the Merkle tree of the transactions before it");
              }
            }
          });
    }
  }

  private Frontier treeBefore(Stretch stretch) {
    Replayed found = replayed.get(stretch);
    return found != null
        ? found.before
        : source.reading(stretch.job(), () -> sealed.treeBefore(stretch));
  }

  private void compare(RunRef run, SealedLog log) {
    Sum sum = Sum.NONE;
    for (Stretch stretch : log.stretches().stream().filter(s -> overlap(run, s)).toList()) {
      Replayed found = replayed.get(stretch);
      if (found == null) {
        return; // The stretch has been reported.
      }
      sum =
          found.sums.subMap(run.afterT(), false, run.lastT(), true).values().stream()
              .reduce(sum, Sum::plus);
    }
    // A run without a keyed digest has been reported.
    long keyed = keyedDigests.getOrDefault(run.job(), sum.keyed);
    if (!sum.equals(new Sum(run.datoms(), run.digest(), keyed))) {
      findings.add(
          "%s: its %d facts are not the log's %d".formatted(name(run), run.datoms(), sum.datoms));
    }
  }

  private static boolean overlap(RunRef run, Stretch stretch) {
    return run.afterT() < stretch.lastT() && stretch.afterT() < run.lastT();
  }

  static String name(RunRef run) {
    return "the index of transactions " + (run.afterT() + 1) + " to " + run.lastT();
  }

  private static String name(Stretch stretch) {
    return "the log of transactions " + (stretch.afterT() + 1) + " to " + stretch.lastT();
  }
}
