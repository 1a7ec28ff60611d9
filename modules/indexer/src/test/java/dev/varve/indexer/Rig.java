package dev.varve.indexer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.index.log.Stretch;
import dev.varve.index.root.Catalog;
import dev.varve.index.root.StoredReader;
import dev.varve.index.run.RunConfig;
import dev.varve.index.run.RunRef;
import dev.varve.index.run.Runs;
import dev.varve.memstore.MemoryLog;
import dev.varve.memstore.MemoryRefs;
import dev.varve.memstore.MemorySegments;
import dev.varve.model.Batch;
import dev.varve.model.BuiltIns;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Instants;
import dev.varve.model.Keyword;
import dev.varve.model.Position;
import dev.varve.model.Scan;
import dev.varve.model.ValueType;
import dev.varve.model.merkle.Frontier;
import dev.varve.runtime.Address;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimHost;
import dev.varve.simhost.SimWorld;
import dev.varve.storage.Block;
import dev.varve.storage.LogWriter;
import dev.varve.storage.RefReader;
import dev.varve.storage.SegmentId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Storage, a writer of random transactions, and the checks that every indexer test makes. */
final class Rig {
  record Node(SimHost host, Indexer indexer) {}

  static final int AMOUNT = Ids.FIRST_USER_MEMBER;

  /** The transaction that adds an index to the amounts. By then a run may be final. */
  static final int INDEX_T = 450;

  final SimWorld world;
  final SimHost server;
  final MemoryLog log = new MemoryLog();
  final MemoryRefs refs = new MemoryRefs();
  final MemorySegments segments = new MemorySegments();
  final List<Supplier<CompletableFuture<?>>> calls = new ArrayList<>();
  final Set<SegmentId.Job> jobsRead = new HashSet<>();
  final StoredReader reader;
  final LogWriter writer = log.acquire("writer", true).join();
  IndexerConfig config = IndexerConfig.tiny();
  BiFunction<SegmentId, List<Block>, List<Block>> damage = (_, blocks) -> blocks;
  List<String> crew = List.of();
  RefReader.Ref staleRef;
  boolean copying = true;
  boolean filling;
  boolean sound = true;
  final List<SegmentId> checked = new ArrayList<>();
  Supplier<Duration> putTime = () -> Duration.ZERO;
  Map<String, Duration> extraPutTime = Map.of();
  Position position;
  private final List<SegmentId.Job> lost = new ArrayList<>();
  private Catalog last;
  private String broken;

  Rig(long seed, boolean importing) {
    world = new SimWorld(seed);
    server = RemoteStorage.server(world);
    Catalog.create(refs, new DatabaseInfo(new UUID(0, seed)), importing).join();
    last = catalog();
    position = last.root().indexed();
    reader = reader("peer");
    world.afterEachStep(() -> assertThat(broken).isNull());
  }

  StoredReader reader(String name) {
    SimHost host = world.host(name, Role.PEER);
    RemoteStorage storage = new RemoteStorage(this, host);
    return new StoredReader(host, storage, storage, storage, RunConfig.defaults());
  }

  Node start(String name) {
    SimHost host = world.host(name, Role.INDEXER, new Address(name, 1));
    List<Address> others =
        crew.stream().filter(other -> !other.equals(name)).map(o -> new Address(o, 1)).toList();
    RemoteStorage storage = new RemoteStorage(this, host);
    return new Node(host, Indexer.start(host, others, storage, storage, storage, config));
  }

  Catalog catalog() {
    return Catalog.decode(refs.read(Catalog.REF).join());
  }

  /** Makes a change to storage, and notes any invariant that it breaks. */
  <T> T changing(Supplier<T> change) {
    T result = change.get();
    Catalog now = catalog();
    if (last.root().indexed().isAfter(now.root().indexed())
        || last.lease().epoch() > now.lease().epoch()) {
      broken = "the catalog went back from " + last + " to " + now;
    } else if (!segments.jobs().join().containsAll(spared())) {
      broken = "the catalog lists a deleted job: " + now;
    } else if (log.trimmedT() > now.log().lastT()) {
      broken = "the tail is trimmed past the sealed log";
    }
    last = now;
    return result;
  }

  /** Puts an earlier catalog back, as a recovery from a member that was behind does. */
  void recover(Catalog earlier) {
    refs.compareAndSet(Catalog.REF, refs.read(Catalog.REF).join().version(), earlier.encode());
    last = earlier;
  }

  /** Loses every copy of these segments. */
  void lose(List<SegmentId> ids) {
    ids.forEach(segments::lose);
    ids.forEach(id -> lost.add(id.job()));
  }

  private List<SegmentId.Job> spared() {
    return listed().stream().filter(job -> !lost.contains(job)).toList();
  }

  List<SegmentId.Job> listed() {
    Catalog catalog = catalog();
    return Stream.concat(
            catalog.root().runs().stream().map(RunRef::job),
            catalog.log().stretches().stream().map(Stretch::job))
        .toList();
  }

  /** Commits transactions. The first of all defines the attribute that the rest use. */
  void write(int count) {
    write(count, 0);
  }

  /** As {@link #write(int)}, with so many more facts in each, which take a few bytes apiece. */
  void write(int count, int smallFacts) {
    for (int i = 0; i < count; i++) {
      long t = position.t() + 1;
      long micros = Math.max(0, position.settledMicros()) + 10;
      List<Datom> datoms = new ArrayList<>();
      datoms.add(
          new Datom(Ids.transaction(t), BuiltIns.TX_INSTANT, Instants.ofMicros(micros), t, true));
      if (t == 1) {
        datoms.add(new Datom(AMOUNT, BuiltIns.IDENT, new Keyword("claim/amount"), t, true));
        datoms.add(
            new Datom(AMOUNT, BuiltIns.VALUE_TYPE, BuiltIns.typeId(ValueType.LONG), t, true));
        datoms.add(new Datom(AMOUNT, BuiltIns.CARDINALITY, BuiltIns.CARDINALITY_MANY, t, true));
      }
      if (t == INDEX_T) {
        datoms.add(new Datom(AMOUNT, BuiltIns.INDEX, true, t, true));
      }
      for (int left = t == 1 ? 0 : world.random().nextInt(6); left > 0; left--) {
        long e = Ids.of(1 + world.random().nextInt(50), 0);
        datoms.add(new Datom(e, AMOUNT, world.random().nextLong(), t, true));
      }
      for (long v = 0; v < smallFacts; v++) {
        datoms.add(new Datom(Ids.of(100 + t, 0), AMOUNT, v, t, true));
      }
      position = new Position(t, micros, position.live());
      writer.append(new Batch(List.of(Frame.of(t, micros, datoms, Map.of(), 0)), position)).join();
    }
  }

  void watermark(long laterMicros, boolean live) {
    position = new Position(position.t(), position.settledMicros() + laterMicros, live);
    writer.append(Batch.watermark(position)).join();
  }

  void awaitIndexed() {
    world.runUntil(() -> last.root().indexed().t() == position.t(), Duration.ofSeconds(60));
  }

  /** Lets the indexers finish, then requires the right facts and log, and nothing else stored. */
  void settleAndCheck() {
    awaitIndexed();
    world.runFor(Duration.ofSeconds(10));
    assertThat(segments.jobs().join()).containsExactlyInAnyOrderElementsOf(listed());
    assertThat(log.trimmedT()).isEqualTo(position.t());
    assertThat(catalog().log().tree()).isEqualTo(Frontier.EMPTY.plus(log.frames()));
    assertThat(readLog(reader)).isEqualTo(log.frames());
    List<Datom> expected =
        log.frames().stream()
            .flatMap(frame -> frame.datoms().stream())
            .sorted(Index.EAVT.historyOrder())
            .toList();
    Runs runs = world.await(reader.newest()).runs();
    List<Datom> found = new ArrayList<>();
    world.run(() -> {
      runs.scan(new Runs.Read(Scan.all(Index.EAVT), 0, position.t(), false))
          .forEachRemaining(found::add);
      return found;
    });
    assertThat(found).isEqualTo(expected);
  }

  /** Reads the whole log in random bites, checking the position that comes with each. */
  List<Frame> readLog(StoredReader from) {
    List<Frame> frames = new ArrayList<>();
    while (frames.size() < position.t()) {
      Batch batch = world.await(from.log(frames.size(), 1 + world.random().nextInt(3000)));
      assertThat(batch.afterT()).isEqualTo(frames.size());
      if (batch.end().t() < position.t()) {
        Frame next = log.frames().get((int) batch.end().t());
        assertThat(batch.end().settledMicros()).isLessThan(next.instantMicros());
      }
      frames.addAll(batch.frames());
    }
    return frames;
  }
}
