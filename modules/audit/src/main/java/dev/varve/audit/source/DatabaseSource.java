package dev.varve.audit.source;

import dev.varve.index.log.StretchWriter;
import dev.varve.index.refusal.KeyTable;
import dev.varve.index.refusal.RefusalRefs;
import dev.varve.index.root.Catalog;
import dev.varve.index.root.StoredReader;
import dev.varve.index.run.ParallelTasks;
import dev.varve.index.run.RunConfig;
import dev.varve.index.run.RunRef;
import dev.varve.index.run.read.RunOpener;
import dev.varve.model.ErrorCode;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.model.merkle.Frontier;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.segments.SegmentFolder;
import dev.varve.storage.Block;
import dev.varve.storage.LogTail;
import dev.varve.storage.RefReader;
import dev.varve.storage.Refs;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentReader;
import dev.varve.storage.access.AccessList;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Somewhere that a whole database is stored. Thread-safe. Its methods block. */
public abstract sealed class DatabaseSource
    permits RunningSource, StoppedSource, SalvagedSource, BackupSource {
  /** How many segments are read at once. */
  public static final int AT_ONCE = 8;

  /** One place that has files. A method throws if the place cannot be reached. */
  public interface Holder {
    String name();

    /** Returns a sentence for each thing that is wrong with its files, segments aside. */
    List<String> damage();

    /** Returns its own copy of the committed tail, or null if it keeps none. */
    @Nullable LogTail tail();

    List<SegmentId> segments();

    List<SegmentFolder.Copy> inspect(List<SegmentId> ids);
  }

  /** How often a long job starts again on a newer catalog, keeping what it has done. */
  private static final int MAX_ROUNDS = 50;

  public final Host host;
  public final LogTail tail;
  public final SegmentReader segments;
  public final StoredReader stored;
  public final RunOpener runs;
  private final RefReader refs;

  DatabaseSource(Host host, LogTail tail, RefReader refs, SegmentReader segments) {
    this.host = host;
    this.tail = tail;
    this.refs = refs;
    this.segments = segments;
    this.stored = new StoredReader(host, tail, refs, segments, RunConfig.defaults());
    this.runs = new RunOpener(host, segments, RunConfig.defaults());
  }

  /** Returns the last transaction that it holds. */
  public abstract long lastT();

  /** Returns a committed position that covers everything acknowledged before this call. */
  public abstract Position acknowledged();

  /** Returns the time by the database's clocks, if it has others than this machine's. */
  public long clockMicros() {
    return host.wallMicros();
  }

  /** Returns what its nodes know to be revoked, though this version of the list may lack it. */
  public AccessList remembered(long listVersion) {
    return AccessList.EMPTY;
  }

  /** Returns the providers' names and replaced certificates that its refs may have lost. */
  public BackedUpAccess rememberedNames() {
    return BackedUpAccess.NONE;
  }

  public abstract List<Holder> holders();

  /** Returns a sentence for each thing that too few of the log's members hold, or hold alike. */
  public List<String> disagreements() {
    return List.of();
  }

  /** Returns how many copies a segment should have. */
  public abstract int copies();

  /** Returns the zone of each keeper that has one. */
  public Map<String, String> zones() {
    return Map.of();
  }

  /** Returns a sentence for each way in which the layout leaves data to one zone. */
  public List<String> zoneProblems() {
    return List.of();
  }

  public abstract List<Block> readAll(SegmentId id);

  /** Tells whether nodes are at work on it, so that a missing copy may be on its way. */
  public boolean isRunning() {
    return false;
  }

  /** Returns the tree of all its transactions, unsealed ones included, if it has that on record. */
  public @Nullable Frontier recordedTree() {
    return null;
  }

  public Catalog catalog() {
    return host.await(stored.catalog());
  }

  /** Returns the newest catalog for a backup, and hands over any segments that it makes for it. */
  public Catalog catalogToCopy(StretchWriter.Output output) {
    return Catalog.decode(newest(Catalog.REF));
  }

  /** Lists the tables of refused keys, as they were a moment ago. */
  public List<KeyTable> refusalTables() {
    return RefusalRefs.keyTables(host, refs);
  }

  /** Returns every key whose refusal was given before this call. */
  public RefusalRefs.Snapshot refusals() {
    return RefusalRefs.snapshot(host, newestRefs());
  }

  /** Returns a value of a ref that was the newest at some moment during this call. */
  public RefReader.Ref newest(String name) {
    return host.await(newestRefs().peek(name));
  }

  private RefReader newestRefs() {
    return refs instanceof Refs quorum ? quorum::read : refs;
  }

  /** Returns the same database, read at a rate that is bounded apart from this one's. */
  public DatabaseSource withOwnRate() {
    return this;
  }

  public Set<SegmentId.Job> listedJobs() {
    Set<SegmentId.Job> jobs = jobs(catalog());
    refusalTables().forEach(table -> jobs.add(table.job()));
    return jobs;
  }

  /**
   * Does some work on the newest catalog until it gets through without losing a segment to
   * collection. The work should remember what it has done, and start with the newest pieces: those
   * are merged soonest, and the large old ones never.
   */
  public <T> T outlastCollection(Function<Catalog, T> work) {
    for (int round = 1; ; round++) {
      try {
        return work.apply(catalog());
      } catch (VarveException e) {
        if (e.code() != ErrorCode.GONE || round == MAX_ROUNDS) {
          throw e;
        }
      }
    }
  }

  /** Does some work on a job's segments. They may be gone only if the job is no longer listed. */
  public <T> T reading(SegmentId.Job job, Supplier<T> work) {
    try {
      return work.get();
    } catch (VarveException e) {
      if (e.code() == ErrorCode.GONE && listedJobs().contains(job)) {
        throw new VarveException(ErrorCode.CORRUPT, "no node has it: " + e.getMessage(), e);
      }
      throw e;
    }
  }

  public List<SegmentId> segmentsOf(RunRef run) {
    return reading(run.job(), () -> host.await(runs.segments(run)));
  }

  /** Lists a catalog's segments, newest first. */
  public List<SegmentId> segmentsOf(Catalog catalog) {
    TreeMap<Long, List<SegmentId>> byAge = new TreeMap<>();
    catalog.log().stretches().forEach(s -> byAge.put(s.afterT(), new ArrayList<>(s.segments())));
    for (RunRef run : catalog.root().runs().reversed()) {
      byAge.computeIfAbsent(run.afterT(), _ -> new ArrayList<>()).addAll(segmentsOf(run));
    }
    return byAge.descendingMap().values().stream().flatMap(List::stream).toList();
  }

  /** Reads some segments, and says what is wrong if one has no sound copy. */
  Optional<String> damageIn(Supplier<List<SegmentId>> ids) {
    try {
      forEach(ids.get(), AT_ONCE, this::readAll);
      return Optional.empty();
    } catch (VarveException e) {
      if (e.code() != ErrorCode.CORRUPT) {
        throw e;
      }
      return Optional.of(e.getMessage());
    }
  }

  public static long bytes(List<Block> blocks) {
    return blocks.stream().mapToLong(block -> block.payload().length).sum();
  }

  public static Set<SegmentId.Job> jobs(Catalog catalog) {
    Set<SegmentId.Job> jobs = new HashSet<>();
    catalog.root().runs().forEach(run -> jobs.add(run.job()));
    catalog.log().stretches().forEach(stretch -> jobs.add(stretch.job()));
    return jobs;
  }

  /** Works through some items, so many at a time. */
  public <T> void forEach(List<T> items, int atOnce, Consumer<T> work) {
    List<Supplier<Unit>> tasks = new ArrayList<>();
    for (T item : items) {
      tasks.add(() -> {
        work.accept(item);
        return Unit.UNIT;
      });
    }
    ParallelTasks.run(host, atOnce, tasks);
  }
}
