package dev.varve.model;

import java.util.List;
import java.util.Map;

/**
 * A {@link Frame} that was encoded before its turn. It lacks its instant and author, and guesses
 * its number and the ids of the families that it starts. It is one array, so the thread that
 * numbers transactions has little to fetch or to do.
 */
public final class FrameTemplate {
  private static final int CACHE_LINE = 64;
  private static final int TOUCHED_BYTES = 512;

  /** The frame from its digest on, without the two facts that it lacks. */
  private final byte[] bytes;

  private final int bodyStart;
  private final int bodyEnd;
  private final int tempidsStart;
  private final int size;
  private final long lastE;
  private final long guessedT;
  private final long guessedFamily;
  private final boolean bodyGuesses;

  /**
   * Takes everything as it would be in transaction t.
   *
   * @param nextFamily the first family that it would start
   * @param bodyGuesses whether the body may name those families or the transaction
   * @param described the transaction's facts that follow its author, in order
   */
  public FrameTemplate(
      long t,
      long nextFamily,
      Frame.Body body,
      boolean bodyGuesses,
      List<Datom> described,
      Map<String, Long> tempids,
      long requestDigest) {
    ByteWriter out = new ByteWriter(body.encoded.size() + 128).writeLong(requestDigest);
    bodyStart = out.writeVarLong(body.count + 2L + described.size()).size();
    bodyEnd = out.writeRaw(body.encoded.buffer(), 0, body.encoded.size()).size();
    Frame.Body.write(out, Ids.transaction(t), described);
    tempidsStart = out.size();
    Frame.Body.writeTempids(out, tempids);
    this.bytes = out.buffer();
    this.size = out.size();
    this.lastE = body.lastE;
    this.guessedT = t;
    this.guessedFamily = nextFamily;
    this.bodyGuesses = bodyGuesses;
  }

  /** Returns about how many bytes its frame will have. */
  public int size() {
    return size;
  }

  /** Brings its first bytes into this core's caches. The result means nothing. */
  public int touch() {
    int sum = 0;
    for (int at = 0; at < Math.min(size, TOUCHED_BYTES); at += CACHE_LINE) {
      sum += bytes[at];
    }
    return sum;
  }

  /** Takes a schema in which the body's attributes have the types that they had. */
  public Frame frame(long t, long instantMicros, String author, long nextFamily, Schema schema) {
    ByteWriter out = new ByteWriter(size + author.length() + 64);
    out.writeByte(Frame.VERSION).writeVarLong(t).writeLong(instantMicros);
    out.writeRaw(bytes, 0, bodyGuesses ? bodyStart : bodyEnd);
    if (bodyGuesses) {
      moveBody(out, t, nextFamily, schema);
    }
    out.writeVarLong(Ids.transaction(t) - moved(lastE, t, nextFamily));
    out.writeVarLong(BuiltIns.TX_INSTANT * 2 + 1);
    out.writeByte(ValueCodec.INSTANT).writeSigned(instantMicros);
    ValueCodec.write(out.writeVarLong(0).writeVarLong(BuiltIns.TX_AUTHOR * 2 + 1), author);

    ByteReader in = new ByteReader(bytes, tempidsStart, size);
    int copied = bodyEnd;
    for (int left = in.readLength(); left > 0; left--) {
      in.skip(in.readVarInt());
      out.writeRaw(bytes, copied, in.position() - copied);
      out.writeVarLong(moved(in.readVarLong(), t, nextFamily));
      copied = in.position();
    }
    return new Frame(out.writeRaw(bytes, copied, size - copied).toArray());
  }

  /** New ids stay above the old and in their order, so the datoms do too. */
  private void moveBody(ByteWriter out, long t, long nextFamily, Schema schema) {
    long e = 0;
    for (ByteReader in = new ByteReader(bytes, bodyStart, bodyEnd); in.remaining() > 0; ) {
      long before = moved(e, t, nextFamily);
      e += in.readVarLong();
      int attributeAndAdded = in.readVarInt();
      out.writeVarLong(moved(e, t, nextFamily) - before).writeVarLong(attributeAndAdded);
      if (schema.attributeOf(attributeAndAdded >>> 1).isRef()) {
        out.writeByte(in.readByte()).writeSigned(moved(in.readSigned(), t, nextFamily));
      } else {
        int start = in.position();
        ValueCodec.skip(in);
        out.writeRaw(bytes, start, in.position() - start);
      }
    }
  }

  private long moved(long e, long t, long nextFamily) {
    if (Ids.isTransaction(e)) {
      return Ids.t(e) == guessedT ? Ids.transaction(t) : e;
    }
    return Ids.family(e) < guessedFamily ? e : e + Ids.of(nextFamily - guessedFamily, 0);
  }
}
