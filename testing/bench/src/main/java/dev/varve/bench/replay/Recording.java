package dev.varve.bench.replay;

import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import dev.varve.index.run.RunConfig;
import dev.varve.index.run.RunRef;
import dev.varve.indexer.IndexerConfig;
import dev.varve.memstore.MemorySegments;
import dev.varve.model.Frame;
import dev.varve.model.Schema;
import dev.varve.model.codec.Codec;
import dev.varve.runtime.Address;
import dev.varve.runtime.Host;
import dev.varve.runtime.Loop;
import dev.varve.runtime.Role;
import dev.varve.runtime.system.LocalNetwork;
import dev.varve.storage.Block;
import dev.varve.storage.SegmentId;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A store with its last minutes kept whole: their frames, their roots and every run of those.
 *
 * @param roots one for each flush, from the joining flush on
 * @param frames those after the first root
 */
public record Recording(
    Shape shape, List<List<RunRef>> roots, List<Frame> frames, MemorySegments storage) {
  private static final Logger LOG = LoggerFactory.getLogger(Recording.class);
  private static final int FLUSHES_AHEAD = 12;

  private record Head(Shape shape, List<List<RunRef>> roots, int frames, int segments) {}

  private record Segment(SegmentId id, List<Block> blocks) {}

  /** Runs the load from its first transaction, indexing as it goes. */
  public static Recording make(Shape shape) {
    try (Host host = new LocalNetwork().host("bench", Role.PEER, new Address("bench", 1), null)) {
      return make(host, shape);
    }
  }

  private static Recording make(Host host, Shape shape) {
    Recording made =
        new Recording(shape, new ArrayList<>(), new ArrayList<>(), new MemorySegments());
    Scribe scribe = new Scribe(host, shape, made.storage);
    Indexing indexing =
        new Indexing(
            host, made.storage, RunConfig.defaults(), IndexerConfig.defaults().runTiers().fanIn());
    Loop indexer = host.newLoop("indexer");
    Deque<CompletableFuture<?>> waiting = new ArrayDeque<>();
    for (int next = 1; next <= shape.lastFlush(); next++) {
      int flush = next;
      List<Frame> frames = scribe.upTo(shape.tAt(flush * Shape.FLUSH_SECONDS));
      Schema schema = scribe.schema();
      waiting.add(
          CompletableFuture.runAsync(
              () -> {
                List<RunRef> root = indexing.flush(frames, schema);
                scribe.adopt(root);
                if (flush <= shape.joiningFlush()) {
                  indexing.collect();
                } else {
                  made.frames.addAll(frames);
                }
                if (flush >= shape.joiningFlush()) {
                  made.roots.add(root);
                }
                if (flush % FLUSHES_AHEAD == 0) {
                  LOG.info("recorded {} of {} flushes", flush, shape.lastFlush());
                }
              },
              indexer));
      if (waiting.size() > FLUSHES_AHEAD) {
        host.await(waiting.remove());
      }
    }
    waiting.forEach(host::await);
    return made;
  }

  public List<RunRef> root(int flush) {
    return roots.get(flush - shape.joiningFlush());
  }

  public Frame frame(long t) {
    return frames.get(Math.toIntExact(t - frames.getFirst().t()));
  }

  /** The file is scratch, for the build that wrote it. */
  public void save(Path file) throws IOException {
    Map<SegmentId, List<Block>> segments = storage.segments();
    try (DataOutputStream out =
        new DataOutputStream(
            new BufferedOutputStream(new ZstdOutputStream(Files.newOutputStream(file), 1)))) {
      write(
          out, Codec.of(Head.class).encode(new Head(shape, roots, frames.size(), segments.size())));
      for (Frame frame : frames) {
        write(out, frame.bytes());
      }
      for (Map.Entry<SegmentId, List<Block>> next : segments.entrySet()) {
        write(out, Codec.of(Segment.class).encode(new Segment(next.getKey(), next.getValue())));
      }
    }
  }

  public static Recording load(Path file) throws IOException {
    try (DataInputStream in =
        new DataInputStream(
            new BufferedInputStream(new ZstdInputStream(Files.newInputStream(file))))) {
      Head head = Codec.of(Head.class).decode(read(in));
      Recording loaded =
          new Recording(head.shape, head.roots, new ArrayList<>(), new MemorySegments());
      for (int i = 0; i < head.frames; i++) {
        loaded.frames.add(new Frame(read(in)));
      }
      for (int i = 0; i < head.segments; i++) {
        Segment segment = Codec.of(Segment.class).decode(read(in));
        loaded.storage.put(segment.id, segment.blocks).join();
      }
      return loaded;
    }
  }

  private static void write(DataOutputStream out, byte[] bytes) throws IOException {
    out.writeInt(bytes.length);
    out.write(bytes);
  }

  private static byte[] read(DataInputStream in) throws IOException {
    byte[] bytes = new byte[in.readInt()];
    in.readFully(bytes);
    return bytes;
  }
}
