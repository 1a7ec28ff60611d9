package dev.varve.feed;

import dev.varve.db.changes.Changes;
import dev.varve.db.changes.HistoryQuery;
import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.TimeZoneVersions;
import dev.varve.model.ValueCodec;
import dev.varve.model.VarveException;
import dev.varve.model.codec.Codec;
import dev.varve.runtime.Role;
import dev.varve.runtime.Rpc;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The calls by which a peer has a relay run a short query or history. A relay either answers just
 * as the peer would, or declines with an empty reply. It never reports a query's own error: the
 * peer finds that by running the query itself.
 */
public final class QueryProtocol {
  /**
   * Rises with each release that changes what some query or history answers, even by a fix. A relay
   * declines the calls of a peer that has another.
   */
  public static final int ENGINE = 14;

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

  public record AskHistory(At at, HistoryQuery query) {}

  public static final Rpc<Timed<Ask>, Optional<Answered>> TIMED_QUERY =
      declinable(
          "relay.query",
          Codec.of(QueryProtocol::writeAsk, QueryProtocol::readAsk),
          Codec.of(QueryProtocol::writeAnswered, QueryProtocol::readAnswered));

  public static final Rpc<Timed<AskHistory>, Optional<HistoryQuery.Result<List<Datom>>>>
      TIMED_HISTORY =
          declinable(
              "relay.history",
              Codec.of(QueryProtocol::writeAskHistory, QueryProtocol::readAskHistory),
              Codec.of(QueryProtocol::writeHistory, QueryProtocol::readHistory));

  private QueryProtocol() {}

  private static <Q, R> Rpc<Timed<Q>, Optional<R>> declinable(
      String name, Codec<Q> request, Codec<R> reply) {
    return Timed.of(
        new Rpc<Q, Optional<R>>(
            name,
            EnumSet.allOf(Role.class),
            request,
            Codec.of(
                (out, answer) -> {
                  writeFlag(out, answer.isPresent());
                  answer.ifPresent(given -> reply.write(out, given));
                },
                in -> readFlag(in) ? Optional.of(reply.read(in)) : Optional.empty())));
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
    out.writeBytes(DataCodec.arguments(Arrays.asList(query.entity(), query.attribute())));
    writeFlag(out, query.components());
    writeStart(out, query.start());
    out.writeSigned(query.limit());
  }

  private static AskHistory readAskHistory(ByteReader in) {
    At at = readAt(in);
    List<@Nullable Object> names = DataCodec.decode(in.readBytes());
    Object entity = names.size() == 2 ? names.getFirst() : null;
    if (entity == null) {
      throw VarveException.corrupt("a history names no entity");
    }
    return new AskHistory(
        at,
        new HistoryQuery(
            entity, names.getLast(), readFlag(in), readStart(in), (int) in.readSigned()));
  }

  /**
   * A row has its t and entity as steps from the row before. A transaction's first has the stamp.
   */
  private static void writeHistory(ByteWriter out, HistoryQuery.Result<List<Datom>> result) {
    out.writeVarLong(result.t()).writeVarLong(result.page().datoms().size());
    long t = -1;
    long e = 0;
    for (Datom row : result.page().datoms()) {
      out.writeVarLong(row.t() - t).writeSigned(row.e() - e);
      writeFact(out, row);
      if (row.t() != t) {
        List<Datom> stamp = Objects.requireNonNull(result.stamps().get(row.t()));
        out.writeVarLong(stamp.size());
        stamp.forEach(fact -> writeFact(out, fact));
      }
      t = row.t();
      e = row.e();
    }
    Changes.Start next = result.page().next();
    writeFlag(out, next != null);
    if (next != null) {
      writeStart(out, next);
    }
    out.writeVarLong(result.otherHolders().size());
    result.otherHolders().forEach(out::writeVarLong);
  }

  private static HistoryQuery.Result<List<Datom>> readHistory(ByteReader in) {
    long basis = in.readVarLong();
    Datom[] rows = new Datom[in.readLength()];
    Map<Long, List<Datom>> stamps = new HashMap<>();
    long t = -1;
    long e = 0;
    for (int i = 0; i < rows.length; i++) {
      long step = in.readVarLong();
      t += step;
      e += in.readSigned();
      rows[i] = readFact(in, e, t);
      if (step > 0) {
        Datom[] stamp = new Datom[in.readLength()];
        for (int j = 0; j < stamp.length; j++) {
          stamp[j] = readFact(in, Ids.transaction(t), t);
        }
        stamps.put(t, Arrays.asList(stamp));
      }
    }
    Changes.Page page = new Changes.Page(Arrays.asList(rows), readFlag(in) ? readStart(in) : null);
    Long[] otherHolders = new Long[in.readLength()];
    Arrays.setAll(otherHolders, unused -> in.readVarLong());
    return new HistoryQuery.Result<>(basis, page, stamps, List.of(otherHolders));
  }

  private static void writeFact(ByteWriter out, Datom datom) {
    ValueCodec.write(
        out.writeVarLong(((long) datom.a() << 1) | (datom.added() ? 1 : 0)), datom.v());
  }

  private static Datom readFact(ByteReader in, long e, long t) {
    int head = in.readVarInt();
    return new Datom(e, head >> 1, ValueCodec.read(in), t, (head & 1) != 0);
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
    Arrays.setAll(texts, i -> in.readString());
    return List.of(texts);
  }

  private static void writeFlag(ByteWriter out, boolean flag) {
    out.writeByte(flag ? 1 : 0);
  }

  private static boolean readFlag(ByteReader in) {
    return in.readByte() != 0;
  }
}
