package dev.varve.index.run.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.index.run.RunConfig;
import dev.varve.index.run.RunRef;
import dev.varve.memstore.MemorySegments;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.Schema;
import dev.varve.model.ValueType;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimWorld;
import dev.varve.storage.Block;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentStore;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Merges that meet large values take turns if the heap is small. */
class MergeMemoryTest {
  private static final int TEXT = Ids.FIRST_USER_MEMBER;
  private static final int VALUE_BYTES = 400_000;
  private static final Schema SCHEMA =
      Schema.BUILT_IN.with(
          List.of(
              new Datom(TEXT, BuiltIns.IDENT, new Keyword("doc/text"), 1, true),
              new Datom(TEXT, BuiltIns.VALUE_TYPE, BuiltIns.typeId(ValueType.STRING), 1, true),
              new Datom(TEXT, BuiltIns.CARDINALITY, BuiltIns.CARDINALITY_ONE, 1, true)));

  private final Random random = new Random(1);
  private int holding;
  private int mostHolding;

  /** The simulation gives a host its heap by its name. A value may shrink when it is stored. */
  @ParameterizedTest
  @CsvSource({"b, 400000, 1", "b, 40000, 1", "a, 400000, 3"})
  void onlyAsManyHoldLargeBlocksAsTheHeapHasRoomFor(String name, int storedBytes, int together) {
    Host host = new SimWorld(1).host(name, Role.INDEXER);
    RunWriter writer = new RunWriter(host, new MemorySegments(), RunConfig.defaults());
    List<RunRef> runs = new ArrayList<>();
    for (long t = 2; t <= 3; t++) {
      Datom document = new Datom(Ids.of(t, 0), TEXT, text(storedBytes), t, true);
      Frame frame = Frame.of(t, t, List.of(document), Map.of(), 0);
      runs.add(writer.write(new SegmentId.Job(1, t), List.of(frame), SCHEMA));
    }

    IntStream.range(0, 3)
        .mapToObj(i ->
            host.spawn(
                () -> writer.merge(new SegmentId.Job(2, i), runs, SCHEMA, slow(host, storedBytes))))
        .toList()
        .forEach(host::await);

    assertThat(mostHolding).isEqualTo(together);
  }

  @ParameterizedTest
  @CsvSource({"b, 1", "a, 2"})
  void theWorkersOfAFlushTakeTurnsToo(String name, int together) {
    Host host = new SimWorld(1).host(name, Role.INDEXER);
    Schema indexed = SCHEMA.with(List.of(new Datom(TEXT, BuiltIns.INDEX, true, 2, true)));
    Datom document = new Datom(Ids.of(3, 0), TEXT, text(VALUE_BYTES), 3, true);
    Frame frame = Frame.of(3, 3, List.of(document), Map.of(), 0);

    new RunWriter(host, slowStore(host), RunConfig.defaults().withSizes(256, 2048))
        .write(new SegmentId.Job(1, 3), List.of(frame), indexed);

    assertThat(mostHolding).isEqualTo(together);
  }

  /** Returns a store that takes a second for each document. */
  private SegmentStore slowStore(Host host) {
    SegmentStore store = new MemorySegments();
    InvocationHandler slowed =
        (_, method, args) -> {
          if (method.getName().equals("put")
              && ((List<?>) args[1])
                  .stream().anyMatch(block -> ((Block) block).bytes() > VALUE_BYTES / 2)) {
            hold(host);
          }
          return method.invoke(store, args);
        };
    return (SegmentStore)
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {SegmentStore.class}, slowed);
  }

  /** Returns a throttle that stops one merge for a second, as it writes its first document. */
  private RunWriter.Throttle slow(Host host, int storedBytes) {
    AtomicBoolean hasStopped = new AtomicBoolean();
    return bytes -> {
      if (bytes > storedBytes / 2 && !hasStopped.getAndSet(true)) {
        hold(host);
      }
    };
  }

  private void hold(Host host) {
    mostHolding = Math.max(mostHolding, ++holding);
    host.await(host.delay(Duration.ofSeconds(1)));
    holding--;
  }

  private String text(int storedBytes) {
    byte[] noise = new byte[storedBytes];
    random.nextBytes(noise);
    return Base64.getEncoder().encodeToString(noise) + " ".repeat(VALUE_BYTES - storedBytes);
  }
}
