package dev.varve.relay.load;

import dev.varve.db.Db;
import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.codec.Codec;
import dev.varve.relay.store.FamilyHeader;
import dev.varve.relay.store.FamilyRecord;
import dev.varve.relay.store.FamilyStore;
import dev.varve.relay.store.RelayDb;
import dev.varve.runtime.Role;
import dev.varve.runtime.Rpc;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;
import java.util.function.ObjLongConsumer;
import java.util.stream.LongStream;

/**
 * Some of a relay's families, as it saves them or gives them to another relay. A chunk says for
 * itself which history it belongs to, and how far, so the cache need not stand still between two.
 *
 * @param database differs after a restore or a recovery
 * @param coversT every family is complete up to this transaction, and up to its own last one
 * @param nextFamily no family from this one on had been born by {@code coversT}
 * @param lastT no family has a later transaction
 * @param lastMicros the instant of {@code lastT}, which the log must bear out
 * @param below the next chunk has the families below this one. It is 0 in the last
 * @param records for each family the t of its last use, and its {@link FamilyRecord}. They are the
 *     rest of this reader, which is never moved
 */
public record CacheChunk(
    UUID database,
    long coversT,
    long nextFamily,
    long lastT,
    long lastMicros,
    long below,
    ByteReader records) {
  /** Changes with this record, {@link FamilyHeader}, the packing of layers and the keys' hashes. */
  static final int FORMAT = 3;

  /** The first chunk has the families below this. */
  public static final long TOP = 1L << Integer.SIZE;

  static final Codec<CacheChunk> CODEC = Codec.of(CacheChunk::write, CacheChunk::read);

  /** Asks a warm relay for the highest families below one. */
  public static final Rpc<Long, CacheChunk> COPY = call("relay.copy", Long.class);

  /** Some families, from the highest down. */
  public record Picked(List<Long> families) {}

  /**
   * Asks any relay for the first of some families that it holds. One that it has passed over comes
   * with no layers.
   */
  public static final Rpc<Picked, CacheChunk> PICK = call("relay.pick", Picked.class);

  private static final int MOST_BYTES = 1 << 20;

  /** A small cache is cut up as a large one is. */
  private static final int LEAST_CHUNKS = 4;

  /** Copies the highest families below one, into a writer that the chunk then rests on. Blocks. */
  public static CacheChunk of(RelayDb db, UUID database, long below, ByteWriter out) {
    FamilyStore store = db.families;
    return of(
        db,
        database,
        LongStream.iterate(store.familyBelow(below), family -> family >= 0, store::familyBelow)
            .iterator(),
        false,
        out);
  }

  /** Copies the first that are held of some families, which are in falling order. Blocks. */
  public static CacheChunk of(RelayDb db, UUID database, Picked picked) {
    return of(db, database, picked.families.iterator(), true, new ByteWriter());
  }

  private static CacheChunk of(
      RelayDb db, UUID database, Iterator<Long> families, boolean marksPassed, ByteWriter out) {
    Db before = db.latest();
    FamilyStore store = db.families;
    int bytes = (int) Math.min(MOST_BYTES, store.usedBytes() / LEAST_CHUNKS);
    long lastT = before.t();
    out.truncate(0);
    while (out.size() <= bytes && families.hasNext()) {
      long family = families.next();
      int start = out.size();
      FamilyHeader header = store.write(family, out.writeVarLong(store.lastUse(family)));
      if (header != null) {
        lastT = Math.max(lastT, header.lastT());
      } else {
        out.truncate(start);
        if (marksPassed && db.wasPassedOver(family)) {
          FamilyHeader.empty(family).write(out.writeVarLong(0));
        }
      }
    }
    long below = families.hasNext() ? families.next() + 1 : 0;
    return new CacheChunk(
        database,
        before.t(),
        before.nextFamily(),
        lastT,
        db.instantOf(lastT),
        below,
        new ByteReader(out.buffer(), 0, out.size()));
  }

  /** Gives a taker each family, with the t of its last use. */
  void forEach(ObjLongConsumer<FamilyRecord> taker) {
    int start = records.position();
    ByteReader in = new ByteReader(records.buffer(), start, start + records.remaining());
    while (in.remaining() > 0) {
      long usedT = in.readVarLong();
      taker.accept(FamilyRecord.read(in), usedT);
    }
  }

  private static <Q> Rpc<Q, CacheChunk> call(String name, Class<Q> request) {
    return new Rpc<>(name + FORMAT, EnumSet.of(Role.ADMIN, Role.RELAY), Codec.of(request), CODEC);
  }

  private static void write(ByteWriter out, CacheChunk chunk) {
    out.writeLong(chunk.database.getMostSignificantBits());
    out.writeLong(chunk.database.getLeastSignificantBits());
    out.writeSigned(chunk.coversT).writeSigned(chunk.nextFamily).writeSigned(chunk.lastT);
    out.writeSigned(chunk.lastMicros).writeSigned(chunk.below).writeRest(chunk.records);
  }

  private static CacheChunk read(ByteReader in) {
    return new CacheChunk(
        new UUID(in.readLong(), in.readLong()),
        in.readSigned(),
        in.readSigned(),
        in.readSigned(),
        in.readSigned(),
        in.readSigned(),
        in.readPart());
  }
}
