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
import java.util.EnumSet;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The calls by which a peer reads through a relay. None changes anything, and any relay that has
 * reached a call's t gives an equivalent answer. The frequent calls have codecs written out, since
 * derived ones are slow until they have been compiled.
 *
 * <pre>
 * read  = t:varint micros:signed judged:u8 count:varint (key heldT:signed holderWillDo:u8)*
 * reply = head dateT:signed count:varint found*
 * found = key afterT:signed coversT:varint packed:bytes
 * </pre>
 */
public final class RelayProtocol {
  /**
   * Asks for a key's history.
   *
   * @param heldT the peer holds everything up to here, or it is -1
   * @param holderWillDo whether, for a unique value, a family may be sent in its place whose first
   *     member is likely to hold it
   */
  public record Want(Key key, long heldT, boolean holderWillDo) {}

  /**
   * Asks for histories up to t, which the relay must have reached.
   *
   * @param micros unless it is {@link Position#NEVER}, the last transaction up to t that is at or
   *     before this date is asked for too, and the histories are needed only up to there
   * @param judged whether they are needed up to t whatever the date, to judge a viewer's rights
   */
  public record Read(long t, long micros, boolean judged, List<Want> wants) {}

  /**
   * A key's datoms in ({@code afterT}, {@code coversT}], which may be none.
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
   * @param dateT the date's transaction, or -1
   * @param found the first wants, at least one and as many as fit. A lone want is followed by what
   *     will most likely be read next
   */
  public record Reply(Head head, long dateT, List<Found> found) {}

  /**
   * Asks for the {@link News}, once the relay has reached a goal or has waited {@code holdMs}.
   *
   * @param heardT how far the peer has got
   * @param schemaT the last transaction that changed its schema
   * @param urgent whether a reader is waiting, so that the relay should hurry its own feed
   * @param bringsWritten whether the families that the goal's transaction wrote are sent too, if
   *     they are few and in memory
   */
  public record Poll(
      long heardT,
      long schemaT,
      Position goal,
      int holdMs,
      boolean urgent,
      boolean bringsWritten) {}

  /** What a peer reports of the database, and needs for no read. */
  public record Status(long indexedT, long noveltyDatoms, @Nullable FeedWriter writer) {}

  /** The {@link Key#hash} of a unique value, and a family whose first member was given it. */
  public record Hint(long value, long family) {}

  /**
   * The answer to a {@link Poll}.
   *
   * @param schema the datoms that shaped the schema, from the peer's version to the head's
   */
  public record News(
      Head head, Status status, List<Datom> schema, List<Found> written, List<Hint> hints) {}

  /** Asks what holds at t for single-valued fields. See {@link dev.varve.db.Backend#values}. */
  public record Values(List<Field> fields, long t) {}

  /** The datoms that hold, for those fields that have one. */
  public record Datoms(List<Datom> datoms) {}

  /** It is never shed. The other calls are in {@link Timed}. */
  public static final Rpc<Poll, News> NEWS =
      open(
          "relay.news",
          Codec.of(RelayProtocol::writePoll, RelayProtocol::readPoll),
          Codec.of(RelayProtocol::writeNews, RelayProtocol::readNews));

  private RelayProtocol() {}

  static Rpc<Read, Reply> layers() {
    return open(
        "relay.layers",
        Codec.of(RelayProtocol::writeRead, RelayProtocol::readRead),
        Codec.of(RelayProtocol::writeReply, RelayProtocol::readReply));
  }

  static Rpc<Values, Datoms> values() {
    return open(
        "relay.fields",
        Codec.of(RelayProtocol::writeValues, RelayProtocol::readValues),
        Codec.of((out, reply) -> writeDatoms(out, reply.datoms), in -> new Datoms(readDatoms(in))));
  }

  private static <Q, R> Rpc<Q, R> open(String name, Codec<Q> request, Codec<R> reply) {
    return new Rpc<>(name, EnumSet.allOf(Role.class), request, reply);
  }

  private static void writeRead(ByteWriter out, Read read) {
    out.writeVarLong(read.t).writeSigned(read.micros).writeByte(read.judged ? 1 : 0);
    out.writeVarLong(read.wants.size());
    for (int i = 0; i < read.wants.size(); i++) {
      Want want = read.wants.get(i);
      want.key.write(out);
      out.writeSigned(want.heldT).writeByte(want.holderWillDo ? 1 : 0);
    }
  }

  private static Read readRead(ByteReader in) {
    return new Read(
        in.readVarLong(),
        in.readSigned(),
        in.readByte() != 0,
        readList(in, unused -> new Want(Key.read(in), in.readSigned(), in.readByte() != 0)));
  }

  private static void writeReply(ByteWriter out, Reply reply) {
    reply.head.write(out);
    writeFound(out.writeSigned(reply.dateT), reply.found);
  }

  private static Reply readReply(ByteReader in) {
    return new Reply(Head.read(in), in.readSigned(), readList(in, RelayProtocol::readFound));
  }

  private static void writeFound(ByteWriter out, List<Found> all) {
    out.writeVarLong(all.size());
    for (Found found : all) {
      found.key.write(out);
      out.writeSigned(found.afterT).writeVarLong(found.coversT).writeBytes(found.packed);
    }
  }

  private static Found readFound(ByteReader in) {
    return new Found(Key.read(in), in.readSigned(), in.readVarLong(), in.readBytes());
  }

  private static void writePoll(ByteWriter out, Poll poll) {
    writePosition(out.writeVarLong(poll.heardT).writeVarLong(poll.schemaT), poll.goal);
    out.writeVarLong(poll.holdMs).writeByte(poll.urgent ? 1 : 0);
    out.writeByte(poll.bringsWritten ? 1 : 0);
  }

  private static Poll readPoll(ByteReader in) {
    return new Poll(
        in.readVarLong(),
        in.readVarLong(),
        readPosition(in),
        in.readVarInt(),
        in.readByte() != 0,
        in.readByte() != 0);
  }

  private static void writeNews(ByteWriter out, News news) {
    news.head.write(out);
    FeedWriter writer = news.status.writer;
    out.writeVarLong(news.status.indexedT).writeVarLong(news.status.noveltyDatoms);
    out.writeByte(writer == null ? 0 : 1);
    if (writer != null) {
      out.writeString(writer.name()).writeVarLong(writer.epoch());
    }
    writeDatoms(out, news.schema);
    writeFound(out, news.written);
    out.writeVarLong(news.hints.size());
    news.hints.forEach(hint -> out.writeLong(hint.value).writeVarLong(hint.family));
  }

  private static News readNews(ByteReader in) {
    return new News(
        Head.read(in),
        new Status(
            in.readVarLong(),
            in.readVarLong(),
            in.readByte() == 0 ? null : new FeedWriter(in.readString(), in.readVarLong())),
        readDatoms(in),
        readList(in, RelayProtocol::readFound),
        readList(in, unused -> new Hint(in.readLong(), in.readVarLong())));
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
    out.writeVarLong(values.t);
  }

  private static Values readValues(ByteReader in) {
    return new Values(
        readList(in, unused -> new Field(in.readVarLong(), in.readVarInt())), in.readVarLong());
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

  private static <T> List<T> readList(ByteReader in, Function<ByteReader, T> item) {
    int size = in.readLength();
    List<T> list = new ArrayList<>(size);
    while (list.size() < size) {
      list.add(item.apply(in));
    }
    return list;
  }
}
