package dev.varve.relay;

import dev.varve.db.Db;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.ErrorCode;
import dev.varve.model.Ids;
import dev.varve.model.Instants;
import dev.varve.model.VarveException;
import dev.varve.model.codec.ByteReader;
import dev.varve.model.codec.ByteWriter;
import dev.varve.runtime.Role;
import dev.varve.runtime.Rpc;
import java.time.Instant;
import java.util.List;
import java.util.UUID;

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

  private static final int MOST_BYTES = 1 << 20;

  /** A small cache is cut up as a large one is. */
  private static final int LEAST_CHUNKS = 4;

  /** Copies the highest families below one. Blocks. */
  static CacheChunk of(RelayDb db, UUID database, long below) {
    Db before = db.latest();
    FamilyStore store = db.families;
    int bytes = (int) Math.min(MOST_BYTES, store.usedBytes() / LEAST_CHUNKS);
    ByteWriter out = new ByteWriter(below == 0 ? 0 : bytes + bytes / 8);
    long lastT = before.t();
    long family = store.familyBelow(below);
    for (; family >= 0 && out.size() <= bytes; family = store.familyBelow(family)) {
      FamilyRecord whole = store.read(family, FamilyStore.Held::whole);
      if (whole != null) {
        whole.write(out.writeVarLong(store.lastUse(family)));
        lastT = Math.max(lastT, whole.header().lastT());
      }
    }
    List<Datom> dated = db.afterAppend().facts(Ids.transaction(lastT), BuiltIns.TX_INSTANT);
    if (lastT == 0 || dated.isEmpty()) {
      throw new VarveException(ErrorCode.NOT_READY, "this relay lacks transaction " + lastT);
    }
    long micros = Instants.toMicros((Instant) dated.getFirst().v());
    return new CacheChunk(
        database, before.t(), before.nextFamily(), lastT, micros, family + 1, out.toArray());
  }

  void putInto(FamilyStore store) {
    for (ByteReader in = new ByteReader(records); in.remaining() > 0; ) {
      long usedT = in.readVarLong();
      store.put(FamilyRecord.read(in), usedT);
    }
  }
}
