package dev.varve.feed;

import dev.varve.db.history.Field;
import dev.varve.db.history.History;
import dev.varve.db.history.Key;
import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.Datom;
import dev.varve.model.Position;
import dev.varve.model.ValueCodec;
import dev.varve.model.codec.Codec;
import dev.varve.runtime.Role;
import dev.varve.runtime.Rpc;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The calls by which a peer reads through a relay. None changes anything, and any relay that has
 * reached a call's t gives an equivalent answer.
 *
 * <p>{@link #READ} is the main one. Its reply also tells the peer how far the database has got and
 * which keys have changed, so a busy peer needs no feed of its own. The frequent calls have codecs
 * written out, since derived ones are slow until they have been compiled.
 */
public final class RelayProtocol {
  /**
   * What a peer has heard so far.
   *
   * @param t the last transaction whose changes it knows of
   * @param schemaT the last that changed its schema
   * @param topics the {@link Key#topic topics} of the keys that it may have cached. Never changed
   */
  public record Heard(long t, long schemaT, BitSet topics) {
    private static final long EVERYTHING_T = 1L << 62;

    /**
     * Returns a stand-in whose news has no schema, keys or instants, and so must not be applied.
     */
    public Heard withoutNews() {
      return new Heard(EVERYTHING_T, EVERYTHING_T, new BitSet());
    }

    public boolean wantsNews() {
      return t != EVERYTHING_T;
    }
  }

  /**
   * A position that the relay is to reach before it answers.
   *
   * @param holdMs how long a request for the news alone may wait for that. Any other waits as long
   *     as the relay sees fit, and then fails as not ready
   * @param urgent whether a reader is waiting, so that the relay should hurry its own feed
   * @param bringsWritten whether a request for the news alone is also sent the families that the
   *     goal's transaction wrote, if they are few and in memory
   */
  public record Wait(Position goal, int holdMs, boolean urgent, boolean bringsWritten) {
    public Wait(Position goal, int holdMs, boolean urgent) {
      this(goal, holdMs, urgent, false);
    }
  }

  /**
   * Asks for a key's history.
   *
   * @param heldT the peer holds everything up to here, or it is -1
   * @param upToT nothing later is needed. It may be {@link #ALL} or {@link #DATE}
   * @param holderWillDo whether, for a unique value, a family may be sent in its place whose first
   *     member is likely to hold it
   */
  public record Want(Key key, long heldT, long upToT, boolean holderWillDo) {
    public static final long ALL = -1;

    /** Stands for the transaction of the same request's date. */
    public static final long DATE = -2;

    public Want(Key key, long heldT) {
      this(key, heldT, ALL, false);
    }
  }

  /** Asks for the last transaction up to {@code upToT} that is at or before an instant. */
  public record Date(long instantMicros, long upToT) {}

  public record Read(Heard heard, Wait until, List<Want> wants, @Nullable Date date) {}

  /**
   * The relay's state.
   *
   * @param warm whether it has loaded the recently written families
   */
  public record Status(
      Position position,
      long lastFamily,
      long indexedT,
      long noveltyDatoms,
      @Nullable FeedWriter writer,
      boolean warm) {}

  /**
   * What happened between {@link Heard} and the status's position.
   *
   * @param schema the datoms that shaped the schema
   * @param changed the hashes of the keys that changed in the peer's topics, or null if the relay
   *     cannot list them
   * @param instants those of the last transactions up to the position, which may be none
   */
  public record News(
      Status status, List<Datom> schema, long @Nullable [] changed, long[] instants) {}

  /**
   * A key's datoms in ({@code afterT}, {@code coversT}]. {@code afterT} is at most the {@code
   * heldT} that was asked with.
   *
   * @param packed as a relay keeps them, so that it only copies bytes
   */
  public record Found(Key key, long afterT, long coversT, byte[] packed) {
    /** Unpacks them. */
    public History history() {
      return History.unpack(packed);
    }
  }

  /**
   * The answer to a {@link Read}.
   *
   * @param found the first wants, at least one and as many as fit. A lone want is followed by what
   *     will most likely be read next
   * @param dateT the date's transaction, or -1
   */
  public record Reply(News news, List<Found> found, long dateT) {}

  /** Asks what holds at t for single-valued fields. See {@link dev.varve.db.Backend#values}. */
  public record Values(List<Field> fields, List<Integer> soon, long t) {}

  /** The datoms that hold, for those fields that have one. */
  public record Datoms(List<Datom> datoms) {}

  /** In this form it is never shed, which is for polls. The other calls are in {@link Timed}. */
  public static final Rpc<Read, Reply> READ =
      open(
          "relay.fetch",
          Codec.of(RelayProtocol::writeRead, RelayProtocol::readRead),
          Codec.of(RelayProtocol::writeReply, RelayProtocol::readReply));

  private RelayProtocol() {}

  static Rpc<Values, Datoms> values() {
    return open(
        "relay.values",
        Codec.of(RelayProtocol::writeValues, RelayProtocol::readValues),
        Codec.of((out, reply) -> writeDatoms(out, reply.datoms), in -> new Datoms(readDatoms(in))));
  }

  private static <Q, R> Rpc<Q, R> open(String name, Codec<Q> request, Codec<R> reply) {
    return new Rpc<>(name, EnumSet.allOf(Role.class), request, reply);
  }

  private static void writeRead(ByteWriter out, Read read) {
    out.writeVarLong(read.heard.t).writeVarLong(read.heard.schemaT);
    out.writeBytes(read.heard.topics.toByteArray());
    writePosition(out, read.until.goal);
    out.writeVarLong(read.until.holdMs).writeByte(read.until.urgent ? 1 : 0);
    out.writeByte(read.until.bringsWritten ? 1 : 0);
    out.writeVarLong(read.wants.size());
    for (Want want : read.wants) {
      want.key.write(out);
      out.writeSigned(want.heldT).writeSigned(want.upToT).writeByte(want.holderWillDo ? 1 : 0);
    }
    out.writeByte(read.date == null ? 0 : 1);
    if (read.date != null) {
      out.writeSigned(read.date.instantMicros).writeVarLong(read.date.upToT);
    }
  }

  private static Read readRead(ByteReader in) {
    return new Read(
        new Heard(in.readVarLong(), in.readVarLong(), BitSet.valueOf(in.readBytes())),
        new Wait(readPosition(in), in.readVarInt(), in.readByte() != 0, in.readByte() != 0),
        readList(
            in,
            unused -> new Want(Key.read(in), in.readSigned(), in.readSigned(), in.readByte() != 0)),
        in.readByte() == 0 ? null : new Date(in.readSigned(), in.readVarLong()));
  }

  private static void writeReply(ByteWriter out, Reply reply) {
    writeStatus(out, reply.news.status);
    writeDatoms(out, reply.news.schema);
    long[] changed = reply.news.changed;
    out.writeByte(changed == null ? 0 : 1);
    if (changed != null) {
      out.writeVarLong(changed.length);
      for (long hash : changed) {
        out.writeLong(hash);
      }
    }
    writeDeltas(out, reply.news.instants);
    out.writeVarLong(reply.found.size());
    for (Found found : reply.found) {
      found.key.write(out);
      out.writeSigned(found.afterT).writeVarLong(found.coversT).writeBytes(found.packed);
    }
    out.writeSigned(reply.dateT);
  }

  private static Reply readReply(ByteReader in) {
    Status status = readStatus(in);
    List<Datom> schema = readDatoms(in);
    long[] changed = in.readByte() == 0 ? null : new long[in.readLength()];
    for (int i = 0; changed != null && i < changed.length; i++) {
      changed[i] = in.readLong();
    }
    long[] instants = readDeltas(in);
    List<Found> found =
        readList(
            in,
            unused -> new Found(Key.read(in), in.readSigned(), in.readVarLong(), in.readBytes()));
    return new Reply(new News(status, schema, changed, instants), found, in.readSigned());
  }

  static void writeStatus(ByteWriter out, Status status) {
    writePosition(out, status.position);
    out.writeVarLong(status.lastFamily)
        .writeVarLong(status.indexedT)
        .writeVarLong(status.noveltyDatoms);
    out.writeByte(status.writer == null ? 0 : 1);
    if (status.writer != null) {
      out.writeString(status.writer.name()).writeVarLong(status.writer.epoch());
    }
    out.writeByte(status.warm ? 1 : 0);
  }

  static Status readStatus(ByteReader in) {
    return new Status(
        readPosition(in),
        in.readVarLong(),
        in.readVarLong(),
        in.readVarLong(),
        in.readByte() == 0 ? null : new FeedWriter(in.readString(), in.readVarLong()),
        in.readByte() != 0);
  }

  static void writePosition(ByteWriter out, Position position) {
    out.writeVarLong(position.t())
        .writeLong(position.settledMicros())
        .writeByte(position.live() ? 1 : 0);
  }

  static Position readPosition(ByteReader in) {
    return new Position(in.readVarLong(), in.readLong(), in.readByte() != 0);
  }

  private static void writeValues(ByteWriter out, Values values) {
    out.writeVarLong(values.fields.size());
    for (Field field : values.fields) {
      out.writeVarLong(field.e()).writeVarLong(field.a());
    }
    out.writeVarLong(values.soon.size());
    values.soon.forEach(out::writeVarLong);
    out.writeVarLong(values.t);
  }

  private static Values readValues(ByteReader in) {
    return new Values(
        readList(in, unused -> new Field(in.readVarLong(), in.readVarInt())),
        readList(in, ByteReader::readVarInt),
        in.readVarLong());
  }

  private static void writeDatoms(ByteWriter out, List<Datom> datoms) {
    out.writeVarLong(datoms.size());
    for (Datom datom : datoms) {
      ValueCodec.write(out.writeVarLong(datom.e()).writeVarLong(datom.a()), datom.v());
      out.writeVarLong(datom.t()).writeByte(datom.added() ? 1 : 0);
    }
  }

  private static List<Datom> readDatoms(ByteReader in) {
    return readList(
        in,
        unused ->
            new Datom(
                in.readVarLong(),
                in.readVarInt(),
                ValueCodec.read(in),
                in.readVarLong(),
                in.readByte() != 0));
  }

  private static void writeDeltas(ByteWriter out, long[] numbers) {
    out.writeVarLong(numbers.length);
    for (int i = 0; i < numbers.length; i++) {
      out.writeSigned(numbers[i] - (i == 0 ? 0 : numbers[i - 1]));
    }
  }

  private static long[] readDeltas(ByteReader in) {
    long[] numbers = new long[in.readLength()];
    for (int i = 0; i < numbers.length; i++) {
      numbers[i] = in.readSigned() + (i == 0 ? 0 : numbers[i - 1]);
    }
    return numbers;
  }

  private static <T> List<T> readList(ByteReader in, Function<ByteReader, T> item) {
    int size = in.readLength();
    List<T> list = new ArrayList<>(size);
    while (list.size() < size) {
      list.add(item.apply(in));
    }
    return list;
  }
}
