package dev.varve.node.functions;

import dev.varve.model.Ids;
import dev.varve.model.codec.Codec;
import dev.varve.tx.functions.Calls;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What calls have lately read, so that their answers can go along with the next. When the serial
 * stage repeats a rehearsed call, it then waits for one trip. Only questions are kept, and a wrong
 * guess costs only its reading. Thread-safe.
 */
final class Habits {
  private static final Codec<Wire.Request> REQUESTS = Codec.of(Wire.Request.class);
  private static final List<Wire.Body> NOTHING =
      List.of(new Wire.Value(Ids.NONE), new Wire.Value(null));
  private static final int CALLS = 4096;
  private static final int MOST_READS = 16;
  private static final int LONGEST_READ_BYTES = 256;
  private static final int MOST_ANSWER_BYTES = 32 << 10;

  private record Habit(int call, List<byte[]> reads) {}

  private final AtomicReferenceArray<@Nullable Habit> ofCalls = new AtomicReferenceArray<>(CALLS);

  /** Each function's look-ups of names, which seldom depend on its arguments. */
  private final Map<String, List<byte[]>> ofNames = new ConcurrentHashMap<>();

  /** One run of a call. */
  final class Run {
    private final String name;
    private final int call;
    private final Answers answers;
    private final List<byte[]> reads = new ArrayList<>();

    Run(Wire.Request request, Answers answers) {
      this.name = request.name();
      this.call = Arrays.hashCode(REQUESTS.encode(request));
      this.answers = answers;
    }

    List<Wire.Foreseen> foresee() {
      Habit habit = ofCalls.get(Math.floorMod(call, CALLS));
      List<Wire.Foreseen> foreseen = new ArrayList<>();
      int bytes = 0;
      for (byte[] read :
          habit != null && habit.call == call
              ? habit.reads
              : ofNames.getOrDefault(name, List.of())) {
        Wire.Body answer = Calls.guessing(() -> answers.to((Wire.Read) Wire.BODIES.decode(read)));
        if (NOTHING.contains(answer)) {
          continue;
        }
        byte[] encoded = Wire.BODIES.encode(answer);
        bytes += encoded.length;
        if (answer instanceof Wire.Failed || bytes > MOST_ANSWER_BYTES) {
          break;
        }
        foreseen.add(new Wire.Foreseen(read, encoded));
        reads.add(read);
      }
      return foreseen;
    }

    Wire.Body answer(Wire.Read read) {
      Wire.Body answer = answers.to(read);
      if (reads.size() < 2 * MOST_READS
          && !(answer instanceof Wire.Failed)
          && isSmall(read, answer)) {
        byte[] encoded = Wire.BODIES.encode(read);
        if (encoded.length <= LONGEST_READ_BYTES) {
          reads.add(encoded);
          if (isOfAName(read)) {
            ofNames.merge(name, List.of(encoded), Habits::union);
          }
        }
      }
      return answer;
    }

    void end() {
      ofCalls.set(Math.floorMod(call, CALLS), new Habit(call, newest(reads)));
    }
  }

  private static List<byte[]> union(List<byte[]> old, List<byte[]> one) {
    return old.stream().anyMatch(read -> Arrays.equals(read, one.getFirst()))
        ? old
        : newest(Stream.concat(old.stream(), one.stream()).toList());
  }

  private static List<byte[]> newest(List<byte[]> reads) {
    return List.copyOf(reads.subList(Math.max(0, reads.size() - MOST_READS), reads.size()));
  }

  /** A read of the past, or of much, would cost more as a wrong guess than it saves. */
  private static boolean isSmall(Wire.Read read, Wire.Body answer) {
    return read.view().isEmpty()
        && !(answer instanceof Wire.FactsOfSome)
        && !(read.question() instanceof Wire.Page page && page.had() > 0)
        && !(answer instanceof Wire.Facts facts && facts.datoms().size() > 64);
  }

  private static boolean isOfAName(Wire.Read read) {
    return read.question() instanceof Wire.OfDb of
        && of.method() == Wire.DbMethod.ATTRIBUTE
        && !(of.arguments().getFirst() instanceof Number);
  }
}
