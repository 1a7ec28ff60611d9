package dev.varve.audit;

import dev.varve.index.log.SealedLog;
import dev.varve.index.refusal.KeyTable;
import dev.varve.index.root.Catalog;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.model.codec.ByteReader;
import dev.varve.model.codec.ByteWriter;
import dev.varve.model.codec.Codec;
import dev.varve.model.merkle.Hash;
import dev.varve.runtime.Disk;
import dev.varve.storage.RefReader;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The one file that makes a directory a backup. It is replaced at once, and only when everything
 * that it names is synced and checked. The segments are under {@code pieces/}, as storage has them.
 *
 * <pre>
 * manifest = "VBAK" version:u8 (this record, as {@link Codec#of} writes it) sha256
 * </pre>
 *
 * @param generation counts the backups made to this directory
 * @param catalog as {@link Catalog#encode} writes it
 * @param log the catalog's sealed log, and one more stretch if some transactions were not sealed
 *     yet. Its job is (0, generation), which no indexer uses
 * @param refusals the keys that were refused. Version 1 ends before this
 */
record BackupManifest(
    long generation, byte[] catalog, SealedLog log, Position end, List<KeyTable> refusals) {
  private record Version1(long generation, byte[] catalog, SealedLog log, Position end) {}

  static final String FILE = "manifest";
  static final String PIECES = "pieces";

  private static final int MAGIC = 0x5642414B;
  private static final int VERSION = 2;
  private static final Codec<BackupManifest> CODEC = Codec.of(BackupManifest.class);

  /** Returns null if there is none. */
  static @Nullable BackupManifest read(Disk disk) throws IOException {
    byte[] file;
    try {
      file = disk.readAll(FILE);
    } catch (NoSuchFileException none) {
      return null;
    }
    byte[] body = Arrays.copyOf(file, Math.max(0, file.length - Hash.LENGTH));
    ByteReader in = new ByteReader(body);
    if (!Arrays.equals(Hash.of(body).bytes(), 0, Hash.LENGTH, file, body.length, file.length)
        || in.readInt() != MAGIC) {
      throw VarveException.corrupt("the backup's file \"" + FILE + "\" is damaged");
    }
    int version = in.readByte();
    if (version == 1) {
      Version1 old = Codec.of(Version1.class).decode(in.readRaw(in.remaining()));
      return new BackupManifest(old.generation, old.catalog, old.log, old.end, List.of());
    }
    if (version != VERSION) {
      throw VarveException.invalid(
          "the backup has format " + version + ", and this release reads " + VERSION);
    }
    return CODEC.decode(in.readRaw(in.remaining()));
  }

  void write(Disk disk) throws IOException {
    ByteWriter out = new ByteWriter().writeInt(MAGIC).writeByte(VERSION);
    CODEC.write(out, this);
    disk.replace(FILE, out.writeRaw(Hash.of(out.toArray()).bytes()).toArray());
  }

  RefReader.Ref catalogRef() {
    return new RefReader.Ref(1, catalog);
  }

  UUID database() {
    return Catalog.decode(catalogRef()).root().database().stored().id();
  }
}
