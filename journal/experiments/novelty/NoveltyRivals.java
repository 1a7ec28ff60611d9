package dev.varve.db;

import dev.varve.model.Attribute;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Schema;
import dev.varve.model.Values;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Takes the same 15,000 frames into three kinds of novelty, and reports time and live heap. */
public final class NoveltyRivals {
  public static void main(String[] arguments) {
    SyntheticClaims load = new SyntheticClaims();
    for (int i = 0; i < 30_000; i++) {
      load.open();
    }
    load.frames.clear();
    for (int i = 0; i < 15_000; i++) {
      load.grow(load.claims.get(load.random.nextInt(30_000)), 3);
    }
    measure("frames and links", load.frames, () -> links(load.schema));
    measure("decoded, in hash chains", load.frames, () -> chains(load.schema));
    measure("decoded, in four skip lists", load.frames, () -> trees(load.schema));
  }

  private static Consumer<Frame> links(Schema schema) {
    Novelty[] novelty = {Novelty.empty(schema)};
    Links links = new Links();
    return frame -> {
      links.read(frame, schema, novelty[0].linked());
      novelty[0] = novelty[0].append(frame, links, 1 << 14);
    };
  }

  private record Node(Datom datom, Node older) {}

  private static Consumer<Frame> chains(Schema schema) {
    Map<Object, Node> heads = new ConcurrentHashMap<>();
    return frame -> {
      for (Datom datom : frame.datoms()) {
        Attribute attribute = schema.attributeOf(datom.a());
        heads.compute(Ids.family(datom.e()), (_, older) -> new Node(datom, older));
        if (attribute.indexed() || attribute.isRef()) {
          heads.compute(
              List.of(datom.a(), Values.key(datom.v())), (_, older) -> new Node(datom, older));
        }
      }
    };
  }

  private static Consumer<Frame> trees(Schema schema) {
    List<Set<Datom>> sets = new ArrayList<>();
    for (Index index : Index.values()) {
      sets.add(new ConcurrentSkipListSet<>(index.historyOrder()));
    }
    return frame -> {
      for (Datom datom : frame.datoms()) {
        Attribute attribute = schema.attributeOf(datom.a());
        sets.get(0).add(datom);
        sets.get(1).add(datom);
        if (attribute.indexed()) {
          sets.get(2).add(datom);
        }
        if (attribute.isRef()) {
          sets.get(3).add(datom);
        }
      }
    };
  }

  private static void measure(String name, List<Frame> frames, Supplier<Consumer<Frame>> kind) {
    double datoms = frames.stream().mapToInt(Frame::datomCount).sum();
    List<Long> times = new ArrayList<>();
    long heap = 0;
    for (int round = 0; round < 9; round++) {
      long before = liveHeap();
      long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      Consumer<Frame> novelty = kind.get();
      frames.forEach(frame -> novelty.accept(new Frame(frame.bytes().clone())));
      times.add(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs);
      heap = Math.max(heap, liveHeap() - before);
      Reference.reachabilityFence(novelty);
    }
    times.sort(null);
    System.out.printf(
        "%s: %.0f ns and %.0f bytes a datom%n", name, times.get(4) / datoms, heap / datoms);
  }

  private static long liveHeap() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
