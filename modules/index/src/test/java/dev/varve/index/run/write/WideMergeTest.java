package dev.varve.index.run.write;

import static java.nio.charset.StandardCharsets.UTF_8;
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
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import dev.varve.simhost.SimWorld;
import dev.varve.storage.Block;
import dev.varve.storage.BlockRequest;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentReader;
import dev.varve.storage.SegmentStore;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A merge of five runs holds few copies of the longest texts, which take 12 MB each. */
class WideMergeTest {
  private static final int TEXT = Ids.FIRST_USER_MEMBER;
  private static final int RUNS = 5;
  private static final int TEXTS_IN_RUN = 2;
  private static final int CHARACTERS = 4_000_000;

  /** A whole node needs more, and storing makes further copies. */
  private static final String HEAP = "-Xmx165m";

  private static final Schema SCHEMA =
      Schema.BUILT_IN.with(
          List.of(
              new Datom(TEXT, BuiltIns.IDENT, new Keyword("doc/text"), 1, true),
              new Datom(TEXT, BuiltIns.VALUE_TYPE, BuiltIns.typeId(ValueType.STRING), 1, true),
              new Datom(TEXT, BuiltIns.CARDINALITY, BuiltIns.CARDINALITY_ONE, 1, true),
              new Datom(TEXT, BuiltIns.INDEX, true, 1, true)));

  @Test
  void fitsItsHeap(@TempDir Path folder) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                HEAP,
                "-XX:+UseSerialGC",
                "-Xmn8m",
                "-XX:+ExitOnOutOfMemoryError",
                "--enable-native-access=ALL-UNNAMED",
                "--add-exports=java.base/jdk.internal.vm=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                WideMergeTest.class.getName(),
                folder.toString())
            .redirectErrorStream(true)
            .start();
    List<String> printed = process.inputReader(UTF_8).lines().toList();
    assertThat(process.waitFor()).as("%s", printed).isZero();
    assertThat(printed).contains("merged up to " + (1 + RUNS * TEXTS_IN_RUN));
  }

  public static void main(String[] args) {
    // The simulation gives a host of this name a small heap, so that its workers take turns.
    RunWriter writer =
        new RunWriter(
            new SimWorld(1).host("b", Role.INDEXER),
            new OnDisk(Path.of(args[0])).store(),
            RunConfig.defaults());
    Random random = new Random(1);
    List<RunRef> runs = new ArrayList<>();
    for (long run = 0, t = 2; run < RUNS; run++) {
      List<RunRef> flushed = new ArrayList<>();
      for (int i = 0; i < TEXTS_IN_RUN; i++, t++) {
        Datom document = new Datom(Ids.of(t, 0), TEXT, text(random), t, true);
        Frame frame = Frame.of(t, t, List.of(document), Map.of(), 0);
        flushed.add(writer.write(new SegmentId.Job(1, t), List.of(frame), SCHEMA));
      }
      runs.add(writer.merge(new SegmentId.Job(2, run), flushed, SCHEMA, RunWriter.Throttle.NONE));
    }
    RunRef all = writer.merge(new SegmentId.Job(3, 0), runs, SCHEMA, RunWriter.Throttle.NONE);
    System.out.println("merged up to " + all.lastT());
  }

  private static String text(Random random) {
    char[] text = new char[CHARACTERS];
    for (int i = 0; i < text.length; i++) {
      text[i] = (char) random.nextInt(0x4E00, 0x9000);
    }
    return new String(text);
  }

  /** Keeps the payloads in files, so that the heap has only those that a reader holds. */
  private static final class OnDisk {
    private final Path folder;
    private final Map<SegmentId, List<Block>> keys = new HashMap<>();

    OnDisk(Path folder) {
      this.folder = folder;
    }

    @SuppressWarnings("unchecked")
    SegmentStore store() {
      InvocationHandler handler =
          (proxy, method, args) ->
              method.isDefault()
                  ? InvocationHandler.invokeDefault(proxy, method, args)
                  : method.getName().equals("put")
                      ? put((SegmentId) args[0], (List<Block>) args[1])
                      : read((List<BlockRequest>) args[0]);
      return (SegmentStore)
          Proxy.newProxyInstance(
              getClass().getClassLoader(), new Class<?>[] {SegmentStore.class}, handler);
    }

    private CompletableFuture<?> put(SegmentId id, List<Block> blocks) throws IOException {
      List<Block> empty = new ArrayList<>();
      for (Block block : blocks) {
        Files.write(file(id, block), block.payload());
        empty.add(new Block(block.number(), block.firstKey(), block.lastKey(), new byte[0]));
      }
      keys.put(id, empty);
      return Unit.done();
    }

    private CompletableFuture<?> read(List<BlockRequest> requests) throws IOException {
      MemorySegments loaded = new MemorySegments();
      for (SegmentId id : requests.stream().map(BlockRequest::segment).distinct().toList()) {
        List<Block> blocks = new ArrayList<>();
        for (Block block : Objects.requireNonNull(keys.get(id))) {
          byte[] payload = Files.readAllBytes(file(id, block));
          blocks.add(new Block(block.number(), block.firstKey(), block.lastKey(), payload));
        }
        var _ = loaded.put(id, blocks);
      }
      return loaded.read(requests, SegmentReader.Priority.SCAN);
    }

    private Path file(SegmentId id, Block block) {
      return folder.resolve(id.toString().replaceAll("\\W", "_") + "-" + block.number());
    }
  }
}
