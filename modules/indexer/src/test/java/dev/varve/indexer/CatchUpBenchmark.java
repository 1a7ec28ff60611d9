package dev.varve.indexer;

import dev.varve.index.root.Catalog;
import dev.varve.index.run.RunRef;
import dev.varve.memstore.MemoryLog;
import dev.varve.memstore.MemoryRefs;
import dev.varve.memstore.MemorySegments;
import dev.varve.model.Batch;
import dev.varve.model.BuiltIns;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Instants;
import dev.varve.model.Keyword;
import dev.varve.model.Position;
import dev.varve.model.ValueType;
import dev.varve.runtime.Address;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.system.LocalNetwork;
import dev.varve.storage.LogWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.random.RandomGenerator;

/**
 * Times an indexer with default settings on a backlog, with real threads and storage in memory. Its
 * argument is the number of facts, in millions.
 */
final class CatchUpBenchmark {
  private static final int FIRST = Ids.FIRST_USER_MEMBER;
  private static final int ATTRIBUTES = 20;

  private CatchUpBenchmark() {}

  public static void main(String[] args) {
    MemoryLog log = new MemoryLog();
    MemoryRefs refs = new MemoryRefs();
    Catalog.create(refs, new DatabaseInfo(UUID.randomUUID()), true).join();
    LogWriter writer = log.acquire("writer", true).join();
    RandomGenerator random = new SplittableRandom();
    long facts = 0;
    long bytes = 0;
    for (long t = 1; facts < Long.parseLong(args[0]) * 1_000_000; t++) {
      List<Datom> datoms = t == 1 ? schema() : change(t, random);
      datoms.add(new Datom(Ids.transaction(t), BuiltIns.TX_INSTANT, Instants.ofMicros(t), t, true));
      Frame frame = Frame.of(t, t, datoms, Map.of(), random.nextLong());
      writer.append(new Batch(List.of(frame), new Position(t, t, false))).join();
      facts += datoms.size();
      bytes += frame.bytes().length;
    }
    MemorySegments segments = new MemorySegments();
    try (Host host = new LocalNetwork().host("indexer", Role.INDEXER, new Address("i", 1), null)) {
      long startNs = host.nowNs();
      Indexer.start(host, log, refs, segments, IndexerConfig.defaults());
      Catalog catalog;
      do {
        host.await(host.delay(Duration.ofMillis(20)));
        catalog = Catalog.decode(refs.read(Catalog.REF).join());
      } while (catalog.log().lastT() < log.end().t());
      double seconds = (double) (host.nowNs() - startNs) / 1e9;
      List<RunRef> runs = catalog.root().runs();
      if (runs.stream().mapToLong(RunRef::datoms).sum() != facts) {
        throw new AssertionError("the runs do not hold " + facts + " facts: " + runs);
      }
      long runBytes = runs.stream().mapToLong(RunRef::bytes).sum();
      long logBytes =
          catalog.log().stretches().stream()
              .flatMap(stretch -> stretch.segments().stream())
              .flatMap(id -> segments.segments().get(id).stream())
              .mapToLong(block -> block.payload().length)
              .sum();
      System.out.printf(
          "%,.0f facts/s; bytes a fact: frames %.1f, sealed %.1f, runs %.1f; %d runs; catalog %d B%n",
          (double) facts / seconds,
          (double) bytes / (double) facts,
          (double) logBytes / (double) facts,
          (double) runBytes / (double) facts,
          runs.size(),
          catalog.encode().length);
    }
  }

  private static ValueType type(int i) {
    return switch (i) {
      case 0 -> ValueType.UUID;
      case 1, 2 -> ValueType.REF;
      case 3, 4 -> ValueType.STRING;
      default -> ValueType.LONG;
    };
  }

  private static List<Datom> schema() {
    List<Datom> datoms = new ArrayList<>();
    for (int i = 0; i < ATTRIBUTES; i++) {
      datoms.add(new Datom(FIRST + i, BuiltIns.IDENT, new Keyword("claim/a" + i), 1, true));
      datoms.add(new Datom(FIRST + i, BuiltIns.VALUE_TYPE, BuiltIns.typeId(type(i)), 1, true));
      datoms.add(new Datom(FIRST + i, BuiltIns.CARDINALITY, BuiltIns.CARDINALITY_ONE, 1, true));
    }
    datoms.add(new Datom(FIRST, BuiltIns.UNIQUE, BuiltIns.UNIQUE_IDENTITY, 1, true));
    datoms.add(new Datom(FIRST + 3, BuiltIns.INDEX, true, 1, true));
    return datoms;
  }

  private static List<Datom> change(long t, RandomGenerator random) {
    long e = Ids.of(skewed(random), (int) (t % Ids.MEMBERS_PER_FAMILY));
    List<Datom> datoms = new ArrayList<>();
    for (int i = 0; i < ATTRIBUTES; i++) {
      Object value =
          switch (type(i)) {
            case UUID -> new UUID(random.nextLong(), random.nextLong());
            case REF -> Ids.of(skewed(random), 0);
            case STRING -> "code-" + skewed(random);
            default -> skewed(random);
          };
      datoms.add(new Datom(e, FIRST + i, value, t, true));
    }
    return datoms;
  }

  private static long skewed(RandomGenerator random) {
    return (long) Math.pow(500_000, random.nextDouble());
  }
}
