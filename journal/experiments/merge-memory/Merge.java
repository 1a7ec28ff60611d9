import dev.varve.index.run.*;
import dev.varve.index.run.write.RunWriter;
import dev.varve.memstore.MemorySegments;
import dev.varve.model.*;
import dev.varve.model.codec.Codec;
import dev.varve.runtime.*;
import dev.varve.runtime.system.LocalNetwork;
import dev.varve.storage.*;
import java.lang.reflect.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.CompletableFuture;

/** "write DIR" makes four runs of a million facts, in a large heap. "merge DIR" merges them. */
public class Merge {
  record Blocks(List<Block> all) {}

  record Written(List<RunRef> all) {}

  static final Codec<Blocks> BLOCKS = Codec.of(Blocks.class);
  static final int A = (int) Ids.FIRST_USER_MEMBER;

  public static void main(String[] args) throws Exception {
    Path dir = Files.createDirectories(Path.of(args[1]));
    Host host = new LocalNetwork().host("i", Role.INDEXER, new Address("i", 1), null);
    RunWriter writer = new RunWriter(host, store(dir), RunConfig.defaults());
    Schema schema =
        Schema.BUILT_IN.with(
            List.of(
                new Datom(A, BuiltIns.IDENT, new Keyword("n/b"), 1, true),
                new Datom(A, BuiltIns.VALUE_TYPE, BuiltIns.typeId(ValueType.STRING), 1, true),
                new Datom(A, BuiltIns.CARDINALITY, BuiltIns.CARDINALITY_ONE, 1, true),
                new Datom(A, BuiltIns.INDEX, true, 1, true)));
    Codec<Written> codec = Codec.of(Written.class);
    if (args[0].equals("write")) {
      Random random = new Random(1);
      List<RunRef> runs = new ArrayList<>();
      for (long t = 2, family = 1; runs.size() < 4; ) {
        List<Frame> frames = new ArrayList<>();
        for (; frames.size() < 1000; t++) {
          List<Datom> facts = new ArrayList<>();
          for (byte[] value = new byte[90]; facts.size() < 1000; ) {
            random.nextBytes(value);
            String text = Base64.getEncoder().encodeToString(value);
            facts.add(new Datom(Ids.of(family++, 0), A, text, t, true));
          }
          frames.add(Frame.of(t, t, facts, Map.of(), 0));
        }
        runs.add(writer.write(new SegmentId.Job(1, t), frames, schema));
      }
      Files.write(dir.resolve("runs"), codec.encode(new Written(runs)));
    } else {
      List<RunRef> runs = codec.decode(Files.readAllBytes(dir.resolve("runs"))).all();
      System.out.println(
          writer.merge(new SegmentId.Job(2, 1), runs, schema, RunWriter.Throttle.NONE));
    }
    System.exit(0);
  }

  /** Keeps nothing in the heap. */
  static SegmentStore store(Path dir) {
    var turn = new java.util.concurrent.Semaphore(1, true);
    InvocationHandler files =
        (self, method, args) -> {
          if (method.isDefault()) {
            return InvocationHandler.invokeDefault(self, method, args);
          }
          turn.acquire();
          try {
            if (args[0] instanceof SegmentId id) {
              Files.write(file(dir, id), BLOCKS.encode(new Blocks((List<Block>) args[1])));
              return Unit.done();
            }
            List<BlockRequest.Reply> replies = new ArrayList<>();
            for (BlockRequest request : (List<BlockRequest>) args[0]) {
              MemorySegments one = new MemorySegments();
              SegmentId id = request.segment();
              one.put(id, BLOCKS.decode(Files.readAllBytes(file(dir, id))).all());
              replies.addAll(one.read(List.of(request), SegmentReader.Priority.SCAN).join());
            }
            return CompletableFuture.completedFuture(replies);
          } finally {
            turn.release();
          }
        };
    return (SegmentStore)
        Proxy.newProxyInstance(
            Merge.class.getClassLoader(), new Class<?>[] {SegmentStore.class}, files);
  }

  static Path file(Path dir, SegmentId id) {
    return dir.resolve(id.job().epoch() + "-" + id.job().number() + "-" + id.part());
  }
}
