package dev.varve.index.run.format;

import dev.varve.index.run.DatomDigest;
import dev.varve.index.run.RunRef;
import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.model.codec.Codec;
import dev.varve.storage.Block;
import dev.varve.storage.BlockRequest;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Everything that a reader keeps in memory of a run. It is stored last, in the last section of the
 * run's segment 0, whose name follows from the job alone.
 *
 * <pre>
 * manifest = magic:"VRUN" version:u8 column     (this record, compressed; cut into blocks)
 * </pre>
 *
 * <p>Version 1 ends before the last two lists, which only save reads. They count as empty.
 *
 * @param families the portable form of a Roaring bitmap of the families that have a datom
 * @param extents in key order
 */
public record Manifest(
    long afterT,
    long lastT,
    long datoms,
    long digest,
    long firstInstantMicros,
    long lastInstantMicros,
    SchemaDatoms schemaDatoms,
    List<AttributeStats> attributes,
    List<Extent> extents,
    byte[] families,
    List<Zone> zones,
    List<CommonValue> commonValues) {
  private static final int MAGIC = 0x5652554E;
  private static final int VERSION = 2;
  private static final int PAGE_BYTES = 256 << 10;
  private static final Codec<Contents> CONTENTS = Codec.of(Contents.class);

  /** What follows the schema's datoms. */
  private record Contents(
      List<AttributeStats> attributes,
      List<Extent> extents,
      byte[] families,
      List<Zone> zones,
      List<CommonValue> commonValues) {}

  /** Returns the name of a segment that has no reason to lie on any particular node. */
  public static SegmentId scattered(SegmentId.Job job, int part) {
    long hash = DatomDigest.of(job.epoch(), part, 0, job.number(), true);
    return new SegmentId(job, part, hash >>> 1);
  }

  /** Returns blocks numbered from the given one. */
  public List<Block> toBlocks(int firstNumber) {
    ByteWriter body = new ByteWriter();
    body.writeSigned(afterT).writeSigned(lastT).writeSigned(datoms).writeSigned(digest);
    body.writeSigned(firstInstantMicros).writeSigned(lastInstantMicros);
    schemaDatoms.write(body);
    CONTENTS.write(body, new Contents(attributes, extents, families, zones, commonValues));
    if (body.size() > Columns.MAX_BYTES) {
      throw new VarveException(ErrorCode.TOO_LARGE, "a manifest takes " + body.size() + " bytes");
    }
    ByteWriter out = new ByteWriter().writeInt(MAGIC).writeByte(VERSION);
    try (Columns columns = new Columns(true)) {
      columns.write(out, body);
    }
    List<Block> blocks = new ArrayList<>();
    for (int at = 0; at < out.size(); at += PAGE_BYTES) {
      byte[] key = Key.stored(Key.MANIFEST, new Key().number(at).start());
      byte[] page = Arrays.copyOfRange(out.buffer(), at, Math.min(out.size(), at + PAGE_BYTES));
      blocks.add(new Block(firstNumber + blocks.size(), key, key, page));
    }
    return blocks;
  }

  public static CompletableFuture<Manifest> fetch(SegmentReader reader, RunRef run) {
    return fetch(reader, run.job(), 0, new ByteWriter()).thenApply(bytes -> decode(bytes).of(run));
  }

  private static CompletableFuture<byte[]> fetch(
      SegmentReader reader, SegmentId.Job job, int firstBlock, ByteWriter out) {
    return reader
        .read(List.of(page(job, firstBlock)), SegmentReader.Priority.SHORT)
        .thenCompose(replies -> {
          BlockRequest.Reply reply = replies.getFirst();
          reply.blocks().forEach(block -> out.writeRaw(block.payload()));
          return reply.more()
              ? fetch(reader, job, reply.blocks().getLast().number() + 1, out)
              : CompletableFuture.completedFuture(out.toArray());
        });
  }

  private static BlockRequest page(SegmentId.Job job, int firstBlock) {
    return new BlockRequest(
        scattered(job, 0),
        Key.stored(Key.MANIFEST, Key.LOWEST),
        Key.stored(Key.MANIFEST, Key.highest()),
        firstBlock,
        4 * PAGE_BYTES);
  }

  public static Manifest decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    if (in.remaining() < 5 || in.readInt() != MAGIC) {
      throw VarveException.corrupt("a run's first segment holds no manifest");
    }
    int version = in.readByte();
    if (version < 1 || version > VERSION) {
      throw VarveException.corrupt(
          "a run has format " + version + ", and this release reads 1 to " + VERSION);
    }
    ByteReader stored = Columns.read(in);
    long afterT = stored.readSigned();
    long lastT = stored.readSigned();
    long datoms = stored.readSigned();
    long digest = stored.readSigned();
    long firstInstantMicros = stored.readSigned();
    long lastInstantMicros = stored.readSigned();
    SchemaDatoms schemaDatoms = SchemaDatoms.read(stored);
    ByteWriter rest =
        new ByteWriter().writeRaw(stored.buffer(), stored.position(), stored.remaining());
    if (version == 1) {
      rest.writeVarLong(0).writeVarLong(0);
    }
    Contents contents = CONTENTS.decode(rest.toArray());
    return new Manifest(
        afterT,
        lastT,
        datoms,
        digest,
        firstInstantMicros,
        lastInstantMicros,
        schemaDatoms,
        contents.attributes,
        contents.extents,
        contents.families,
        contents.zones,
        contents.commonValues);
  }

  private Manifest of(RunRef run) {
    if (!run.equals(new RunRef(run.job(), afterT, lastT, datoms, digest, run.bytes()))) {
      throw VarveException.corrupt(
          "%s disagrees with its manifest, which has (%d, %d], %d datoms and the digest %d"
              .formatted(run, afterT, lastT, datoms, digest));
    }
    return this;
  }
}
