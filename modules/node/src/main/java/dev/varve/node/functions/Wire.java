package dev.varve.node.functions;

import dev.varve.model.Attribute;
import dev.varve.model.ConflictException;
import dev.varve.model.Datom;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.Scan;
import dev.varve.model.VarveException;
import dev.varve.model.codec.Codec;
import dev.varve.tx.protocol.TxProtocol.Refusal;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One end of the pipes between a node and its {@link Worker}. Both run the same jar. Any thread may
 * send, and one receives.
 */
final class Wire {
  /** The node starts a call, and answers its reads until it has a value or has failed. */
  record Message(long call, Body body) {}

  sealed interface Body {}

  record Request(Kind kind, String name, Object argument) {}

  record Start(Request request, List<Foreseen> reads) implements Body {}

  /** A read that the call is likely to make, and its answer, both encoded. */
  record Foreseen(byte[] read, byte[] answer) {}

  /** Takes the steps that lead from the call's database to the one that is read. */
  record Read(List<Step> view, Question question) implements Body {}

  record Value(@Nullable Object value) implements Body {}

  record Facts(List<Datom> datoms, boolean more) implements Body {}

  record Attributes(List<Attribute> attributes) implements Body {}

  /** Answers the first few of {@link FactsOfEach}, and at least one. */
  record FactsOfSome(List<Facts> each) implements Body {}

  record Failed(Refusal refusal) implements Body {
    private static final int LONGEST_MESSAGE = 1 << 20;

    /** What is no error of Varve's becomes the conflict that a call's refusal would make of it. */
    static Failed of(Throwable thrown) {
      String words = thrown.toString();
      if (words.length() > LONGEST_MESSAGE) {
        return inWords(
            words.substring(0, words.offsetByCodePoints(0, 1000)) + " (the rest is cut)");
      }
      return switch (thrown) {
        case VarveException e -> new Failed(Refusal.of(e));
        case OutOfMemoryError e -> of(new VarveException(ErrorCode.OVERLOADED, "it met " + e));
        default -> inWords(words);
      };
    }

    static Failed inWords(String words) {
      return of(
          new ConflictException(
              words,
              new ConflictException.Detail(ConflictException.Reason.CHECK, List.of(), null, null)));
    }
  }

  /**
   * Is never sent: a node tells it to the calls of a worker that has exited.
   *
   * @param older how many of those had begun before this one
   */
  record Ended(int status, int older) implements Body {}

  enum Kind {
    FUNCTION,
    ENTITY_PREDICATE,
    ATTRIBUTE_PREDICATE,
    PASSING_VALUES
  }

  sealed interface Step {}

  record AsOf(long t) implements Step {}

  record With(Frame frame) implements Step {}

  sealed interface Question {}

  record OfDb(DbMethod method, List<Object> arguments) implements Question {}

  record OfSchema(long asOf, SchemaMethod method, Object argument) implements Question {}

  record FactsOfEach(List<Long> entities, int a) implements Question {}

  record Coerce(Attribute attribute, Object given) implements Question {}

  record Estimate(Scan scan) implements Question {}

  record Prefetch(List<Scan> scans) implements Question {}

  /**
   * Asks for more of a scan.
   *
   * @param stream tells it from the call's other scans. It is 0 for the first page
   * @param afterT set for a history
   * @param had how many of its datoms the call has been given
   */
  record Page(long stream, Scan scan, @Nullable Long afterT, long had) implements Question {}

  enum DbMethod {
    T,
    ATTRIBUTE,
    ENTITY,
    RESOLVE,
    ATTRIBUTE_EVER,
    LOOKUP,
    FACTS,
    ATTRIBUTES_OF,
    EXISTS,
    T_AT,
    NEXT_FAMILY,
    NEXT_MEMBER
  }

  enum SchemaMethod {
    T,
    ATTRIBUTE,
    ATTRIBUTES,
    ENTITY,
    IDENT,
    NAMES,
    WAS_EVER_NAMED
  }

  /** A worker sends a message for call 0 this often, to show that it runs. */
  static final Duration BEAT = Duration.ofMillis(250);

  static final Codec<Body> BODIES = Codec.of(Body.class);
  private static final Codec<Message> CODEC = Codec.of(Message.class);

  private final DataInputStream in;
  private final DataOutputStream out;

  Wire(InputStream in, OutputStream out) {
    this.in = new DataInputStream(new BufferedInputStream(in));
    this.out = new DataOutputStream(new BufferedOutputStream(out));
  }

  /** If the other end has gone, it is {@link #receive} that says so. */
  void send(long call, Body body) {
    byte[] bytes = CODEC.encode(new Message(call, body));
    synchronized (out) {
      try {
        out.writeInt(bytes.length);
        out.write(bytes);
        out.flush();
      } catch (IOException _) {
        // See above.
      }
    }
  }

  Message receive() throws IOException {
    int length = in.readInt();
    byte[] bytes = in.readNBytes(length);
    if (bytes.length < length) {
      throw new IOException("a message was cut short");
    }
    return CODEC.decode(bytes);
  }
}
