package dev.varve.sql.wire;

import dev.varve.model.VarveException;
import dev.varve.query.value.Zone;
import dev.varve.sql.engine.Engine;
import dev.varve.sql.engine.SqlException;
import dev.varve.sql.engine.Texts;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Messages for a client that have not been sent yet. */
final class Replies {
  private static final Logger LOG = LoggerFactory.getLogger(Replies.class);
  private static final int MAX_ERROR_LENGTH = 4000;

  /** JDBC prepares such a statement anew, if the error names the routine that PostgreSQL's does. */
  private static final String STALE_STATEMENT = String.valueOf(SqlException.stale().getMessage());

  private ByteBuf bytes = Unpooled.buffer();

  /** Returns what to tell a client of a failure. */
  static SqlException refusal(RuntimeException failure) {
    if (failure instanceof SqlException known) {
      return known;
    }
    if (failure instanceof ArithmeticException || failure instanceof DateTimeException) {
      return new SqlException("22003", "a value is out of its type's range");
    }
    VarveException cause = VarveException.from(failure);
    String state =
        switch (cause.code()) {
          case INVALID -> "22023";
          case UNAUTHORIZED -> "28P01";
          case FORBIDDEN -> "42501";
          case LOST_HISTORY, GONE -> "72000";
          case TOO_LARGE -> "54000";
          case NOT_READY -> "55000";
          case UNAVAILABLE -> "58000";
          case OVERLOADED -> "53000";
          case TIMEOUT -> "57014";
          case CORRUPT -> "XX001";
          default -> {
            LOG.error("A SQL statement failed", failure);
            yield "XX000";
          }
        };
    return new SqlException(state, cause.code().label() + ": " + cause.getMessage());
  }

  static void string(ByteBuf out, String text) {
    out.writeCharSequence(text.replace('\0', ' '), StandardCharsets.UTF_8);
    out.writeByte(0);
  }

  int size() {
    return bytes.writerIndex();
  }

  /** Hands over all that has been added. */
  ByteBuf take() {
    ByteBuf taken = bytes;
    bytes = Unpooled.buffer();
    return taken;
  }

  /** Moves the messages of another to the end of this. */
  void add(Replies more) {
    bytes.writeBytes(more.take());
  }

  Replies add(char kind) {
    return add(kind, _ -> {});
  }

  /** Adds a message, or nothing if writing its body fails. */
  Replies add(char kind, Consumer<ByteBuf> body) {
    int start = bytes.writerIndex();
    try {
      body.accept(bytes.writeByte(kind).writeInt(0));
    } catch (RuntimeException e) {
      bytes.writerIndex(start);
      throw e;
    }
    bytes.setInt(start + 1, bytes.writerIndex() - start - 1);
    return this;
  }

  void complete(String tag) {
    add('C', out -> string(out, tag));
  }

  void status(String name, String value) {
    add(
        'S',
        out -> {
          string(out, name);
          string(out, value);
        });
  }

  /** Takes the severity WARNING, ERROR or FATAL. */
  Replies problem(String severity, SqlException problem) {
    String message = String.valueOf(problem.getMessage());
    return add(
        severity.equals("WARNING") ? 'N' : 'E',
        out -> {
          string(out, "S" + severity);
          string(out, "V" + severity);
          string(out, "C" + problem.state());
          string(out, "M" + message.substring(0, Math.min(message.length(), MAX_ERROR_LENGTH)));
          if (message.equals(STALE_STATEMENT)) {
            string(out, "RRevalidateCachedQuery");
          }
          out.writeByte(0);
        });
  }

  void describe(List<Engine.Column> columns, Message.Formats formats) {
    add(
        'T',
        out -> {
          out.writeShort(columns.size());
          for (int i = 0; i < columns.size(); i++) {
            Engine.Column column = columns.get(i);
            string(out, column.name());
            // It comes from no table's column, and its type has no modifier.
            out.writeInt(0).writeShort(0).writeInt(column.type().oid());
            out.writeShort(column.type().width())
                .writeInt(-1)
                .writeShort(formats.isBinary(i) ? 1 : 0);
          }
        });
  }

  /** Adds a row, and returns a view of its bytes. */
  ByteBuf row(
      List<Engine.Column> columns, Message.Formats formats, @Nullable Object[] row, Zone zone) {
    int start = size();
    add(
        'D',
        out -> {
          out.writeShort(columns.size());
          for (int i = 0; i < columns.size(); i++) {
            Object value = row[i];
            if (value == null || formats.isBinary(i)) {
              BinaryValues.write(columns.get(i).type(), value, out);
            } else {
              byte[] text =
                  Texts.format(columns.get(i).type(), value, zone).getBytes(StandardCharsets.UTF_8);
              out.writeInt(text.length).writeBytes(text);
            }
          }
        });
    return bytes.slice(start, size() - start);
  }
}
