package dev.varve.relay;

import dev.varve.db.Db;
import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.runtime.Role;
import dev.varve.runtime.Rpc;
import java.util.ArrayList;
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
 * @param records for each family the t of its last use, and its {@link FamilyRecord}
 */
record CacheChunk(
    UUID database,
    long coversT,
    long nextFamily,
    long lastT,
    long lastMicros,
    long below,
    byte[] records) {
  /** Changes with this record, {@link FamilyHeader}, the packing of layers and the keys' hashes. */
  static final int FORMAT = 1;

  /** The first chunk has the families below this. */
  static final long TOP = 1L << Integer.SIZE;

  /** Asks a warm relay for the highest families below one. */
  static final Rpc<Long, CacheChunk> COPY =
      Rpc.restricted("relay.copy" + FORMAT, Long.class, CacheChunk.class, Role.RELAY);

  /** Some families, from the highest down. */
  record Picked(List<Long> families) {}

  /** Asks any relay for the first of some families that it holds. */
  static final Rpc<Picked, CacheChunk> PICK =
      Rpc.restricted("relay.pick" + FORMAT, Picked.class, CacheChunk.class, Role.RELAY);

  private static final int MOST_BYTES = 1 << 20;

  private static final int USUAL_HEADER_BYTES = 192;

  /** A small cache is cut up as a large one is. */
  private static final int LEAST_CHUNKS = 4;

  /** Copies the highest families below one. Blocks. */
  static CacheChunk of(RelayDb db, UUID database, long below) {
    FamilyStore store = db.families;
    return of(
        db,
        database,
        LongStream.iterate(store.familyBelow(below), family -> family >= 0, store::familyBelow)
            .iterator());
  }

  /** Copies the first that are held of some families, which are in falling order. Blocks. */
  static CacheChunk of(RelayDb db, UUID database, Iterator<Long> families) {
    Db before = db.latest();
    FamilyStore store = db.families;
    int bytes = (int) Math.min(MOST_BYTES, store.usedBytes() / LEAST_CHUNKS);
    List<FamilyRecord> records = new ArrayList<>();
    int size = 0;
    while (size <= bytes && families.hasNext()) {
      FamilyRecord whole = store.read(families.next(), FamilyStore.Held::whole);
      if (whole != null) {
        records.add(whole);
        size += whole.layers().length + USUAL_HEADER_BYTES;
      }
    }
    ByteWriter out = new ByteWriter(size);
    long lastT = before.t();
    for (FamilyRecord whole : records) {
      whole.write(out.writeVarLong(store.lastUse(whole.header().family())));
      lastT = Math.max(lastT, whole.header().lastT());
    }
    long below = families.hasNext() ? families.next() + 1 : 0;
    return new CacheChunk(
        database,
        before.t(),
        before.nextFamily(),
        lastT,
        db.instantOf(lastT),
        below,
        out.toArray());
  }

  /** Gives a taker each family, with the t of its last use. */
  void forEach(ObjLongConsumer<FamilyRecord> taker) {
    for (ByteReader in = new ByteReader(records); in.remaining() > 0; ) {
      long usedT = in.readVarLong();
      taker.accept(FamilyRecord.read(in), usedT);
    }
  }
}
