package dev.varve.feed;

import dev.varve.db.changes.Changes;
import dev.varve.db.changes.HistoryQuery;
import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.TimeZoneVersions;
import dev.varve.model.VarveException;
import dev.varve.model.codec.Codec;
import dev.varve.runtime.Role;
import dev.varve.runtime.Rpc;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The calls by which a peer has a relay run a short query or history. A relay either answers just
 * as the peer would, or declines. It never reports a query's own error: the peer finds that by
 * running the query itself.
 */
public final class QueryProtocol {
  /**
   * Rises with each release that changes what some query or history answers, even by a fix. A relay
   * declines the calls of a peer that has another.
   */
  public static final int ENGINE = 15;

  /** What the functions of texts and dates rest on: Java's Unicode, and the time-zone rules. */
  public static final int LIBRARIES =
      (Runtime.version().feature() << 8) | TimeZoneVersions.ALL.size();

  public static final int MOST_ASKED_BYTES = 64 << 10;
  public static final int MOST_ANSWER_BYTES = 1 << 20;

  /**
   * The database value that a call reads, and the peer's {@link #ENGINE}.
   *
   * @param micros unless it is {@link Position#NEVER}, the value ends at this date, which t has
   *     settled
   * @param namesT the last transaction whose names the peer takes, which may be after t
   */
  public record At(int engine, long t, long micros, long namesT) {}

  /**
   * Asks for some rows of a query's answer.
   *
   * @param args one for each entry of {@code :in} but {@code $}, from {@link DataCodec}
   */
  public record Ask(
      At at,
      int libraries,
      String query,
      byte[] args,
      long skip,
      long rows,
      long maxBytes,
      boolean explain) {}

  /**
   * Those rows.
   *
   * @param plan empty unless it was asked for
   * @param items from {@link DataCodec}
   */
  public record Answered(
      long t,
      boolean isSingle,
      boolean hasRows,
      boolean hasMore,
      List<String> columns,
      List<String> plan,
      byte[] items) {}

  /** The names are the query's entity and attribute, from {@link DataCodec}. */
  public record AskHistory(At at, HistoryQuery query, byte[] names) {}

  /**
   * A page of a history as of t. It can be read once.
   *
   * <pre>
   * row   = (t - previous t):varint (e - previous e):signed (2a + added):varint value
   * stamp = instant:signed length:varint (a:varint value)*
   * </pre>
   *
   * @param rows the first follows a t of -1 and an entity of 0
   * @param stamps one for each transaction of the rows, with its author, user and reason
   */
  public record HistoryRows(
      long t,
      int count,
      ByteReader rows,
      ByteReader stamps,
      Changes.@Nullable Start next,
      List<Long> otherHolders) {}

  /** The answer is null if the call is declined. */
  public record Outcome<R>(Head head, @Nullable R answer) {}

  public static final Rpc<Timed<Ask>, Outcome<Answered>> TIMED_QUERY =
      declinable(
          "relay.query",
          Codec.of(QueryProtocol::writeAsk, QueryProtocol::readAsk),
          Codec.of(QueryProtocol::writeAnswered, QueryProtocol::readAnswered));

  public static final Rpc<Timed<AskHistory>, Outcome<HistoryRows>> TIMED_HISTORY =
      declinable(
          "relay.history",
          Codec.of(QueryProtocol::writeAskHistory, QueryProtocol::readAskHistory),
          Codec.of(QueryProtocol::writeHistory, QueryProtocol::readHistory));

  private QueryProtocol() {}

  private static <Q, R> Rpc<Timed<Q>, Outcome<R>> declinable(
      String name, Codec<Q> request, Codec<R> reply) {
    return Timed.of(
        new Rpc<Q, Outcome<R>>(
            name,
            EnumSet.allOf(Role.class),
            request,
            Codec.of(
                (out, outcome) -> {
                  outcome.head.write(out);
                  writeFlag(out, outcome.answer != null);
                  if (outcome.answer != null) {
                    reply.write(out, outcome.answer);
                  }
                },
                in -> new Outcome<>(Head.read(in), readFlag(in) ? reply.read(in) : null))));
  }

  private static void writeAt(ByteWriter out, At at) {
    out.writeVarLong(at.engine).writeVarLong(at.t).writeLong(at.micros).writeVarLong(at.namesT);
  }

  private static At readAt(ByteReader in) {
    return new At(in.readVarInt(), in.readVarLong(), in.readLong(), in.readVarLong());
  }

  private static void writeAsk(ByteWriter out, Ask ask) {
    writeAt(out, ask.at);
    out.writeVarLong(ask.libraries).writeString(ask.query).writeBytes(ask.args);
    out.writeVarLong(ask.skip).writeVarLong(ask.rows).writeVarLong(ask.maxBytes);
    writeFlag(out, ask.explain);
  }

  private static Ask readAsk(ByteReader in) {
    return new Ask(
        readAt(in),
        in.readVarInt(),
        in.readString(),
        in.readBytes(),
        in.readVarLong(),
        in.readVarLong(),
        in.readVarLong(),
        readFlag(in));
  }

  private static void writeAnswered(ByteWriter out, Answered answer) {
    writeFlag(out.writeVarLong(answer.t), answer.isSingle);
    writeFlag(out, answer.hasRows);
    writeFlag(out, answer.hasMore);
    writeTexts(out, answer.columns);
    writeTexts(out, answer.plan);
    out.writeBytes(answer.items);
  }

  private static Answered readAnswered(ByteReader in) {
    return new Answered(
        in.readVarLong(),
        readFlag(in),
        readFlag(in),
        readFlag(in),
        readTexts(in),
        readTexts(in),
        in.readBytes());
  }

  private static void writeAskHistory(ByteWriter out, AskHistory ask) {
    HistoryQuery query = ask.query;
    writeAt(out, ask.at);
    out.writeBytes(ask.names);
    writeFlag(out, query.components());
    writeStart(out, query.start());
    out.writeSigned(query.limit());
  }

  private static AskHistory readAskHistory(ByteReader in) {
    At at = readAt(in);
    byte[] encoded = in.readBytes();
    List<@Nullable Object> names = DataCodec.decode(encoded);
    Object entity = names.size() == 2 ? names.getFirst() : null;
    if (entity == null) {
      throw VarveException.corrupt("a history names no entity");
    }
    return new AskHistory(
        at,
        new HistoryQuery(
            entity, names.getLast(), readFlag(in), readStart(in), (int) in.readSigned()),
        encoded);
  }

  private static void writeHistory(ByteWriter out, HistoryRows page) {
    out.writeVarLong(page.t).writeVarLong(page.count);
    out.writeRest(page.rows).writeRest(page.stamps);
    writeFlag(out, page.next != null);
    if (page.next != null) {
      writeStart(out, page.next);
    }
    out.writeVarLong(page.otherHolders.size());
    page.otherHolders.forEach(out::writeVarLong);
  }

  private static HistoryRows readHistory(ByteReader in) {
    long t = in.readVarLong();
    int count = in.readLength();
    ByteReader rows = in.readPart();
    ByteReader stamps = in.readPart();
    Changes.Start next = readFlag(in) ? readStart(in) : null;
    List<Long> otherHolders = new ArrayList<>(0);
    for (int left = in.readLength(); left > 0; left--) {
      otherHolders.add(in.readVarLong());
    }
    return new HistoryRows(t, count, rows, stamps, next, List.copyOf(otherHolders));
  }

  private static void writeStart(ByteWriter out, Changes.Start start) {
    out.writeSigned(start.t()).writeVarLong(start.skipped());
  }

  private static Changes.Start readStart(ByteReader in) {
    return new Changes.Start(in.readSigned(), in.readVarInt());
  }

  private static void writeTexts(ByteWriter out, List<String> texts) {
    out.writeVarLong(texts.size());
    texts.forEach(out::writeString);
  }

  private static List<String> readTexts(ByteReader in) {
    String[] texts = new String[in.readLength()];
    for (int i = 0; i < texts.length; i++) {
      texts[i] = in.readString();
    }
    return List.of(texts);
  }

  private static void writeFlag(ByteWriter out, boolean flag) {
    out.writeByte(flag ? 1 : 0);
  }

  private static boolean readFlag(ByteReader in) {
    return in.readByte() != 0;
  }
}
