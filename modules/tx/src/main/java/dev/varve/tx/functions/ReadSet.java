package dev.varve.tx.functions;

import dev.varve.db.Db;
import dev.varve.model.Attribute;
import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.Datom;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.model.ValueCodec;
import dev.varve.model.VarveException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a transaction's functions read, and what they were told. They are pure, so their results
 * hold for any database that gives the same answers. Thread-safe.
 *
 * <p>A read is made of a source: the database, which is source {@link #ROOT}, or a database or
 * iterator that an earlier read returned.
 */
public final class ReadSet {
  static final int ROOT = 0;

  /** Thousands of an import's transactions wait with theirs. */
  private static final int MOST_BYTES = 64 << 10;

  private static final int BYTES_PER_READ = 64;

  @SuppressWarnings("ArrayRecordComponent")
  private record Read(int source, Method method, @Nullable Object[] arguments) {}

  private final List<Read> reads = new ArrayList<>();
  private ByteWriter answers = new ByteWriter();
  private int sources = ROOT + 1;
  private int argumentBytes;
  private boolean complete = true;

  /** Notes a read, and returns the number of its result if that is a source. */
  synchronized int add(
      int source, Method method, @Nullable Object @Nullable [] arguments, @Nullable Object result) {
    if (complete && !method.getName().equals("prefetch")) {
      try {
        reads.add(new Read(source, method, arguments == null ? new Object[0] : copy(arguments)));
        write(answers, result);
      } catch (VarveException unkeepable) {
        giveUp();
      }
      if (answers.size() + argumentBytes + reads.size() * BYTES_PER_READ > MOST_BYTES) {
        giveUp();
      }
    }
    return isSource(result) ? sources++ : -1;
  }

  /** Makes it hold for no other database. */
  synchronized void giveUp() {
    complete = false;
    reads.clear();
    answers = new ByteWriter(0);
  }

  /**
   * Makes the reads again, and tells whether a database with the same schema gives the same
   * answers. Blocks.
   */
  public boolean holdsAt(Db db) {
    List<Read> made;
    byte[] told;
    synchronized (this) {
      if (!complete) {
        return false;
      }
      made = List.copyOf(reads);
      told = answers.toArray();
    }
    List<Object> found = new ArrayList<>(List.of(db));
    ByteWriter now = new ByteWriter(told.length + BYTES_PER_READ);
    try {
      for (Read read : made) {
        Object result = read.method.invoke(found.get(read.source), read.arguments);
        int from = now.size();
        write(now, result);
        if (now.size() > told.length
            || !Arrays.equals(now.buffer(), from, now.size(), told, from, now.size())) {
          return false;
        }
        if (isSource(result)) {
          found.add(result);
        }
      }
    } catch (InvocationTargetException | IllegalAccessException | VarveException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      // The functions run again, and meet that failure themselves.
      return false;
    }
    return now.size() == told.length;
  }

  private static boolean isSource(@Nullable Object result) {
    return result instanceof Db || result instanceof Iterator;
  }

  /** A function may change a list or an array after it has passed it. */
  private @Nullable Object[] copy(@Nullable Object[] arguments) {
    @Nullable Object[] copies = new Object[arguments.length];
    for (int i = 0; i < copies.length; i++) {
      Object given = arguments[i];
      if (given instanceof Long || given instanceof Integer || given instanceof Attribute) {
        copies[i] = given;
      } else if (given instanceof Scan scan) {
        requireFixed(scan.from());
        requireFixed(scan.to());
        copies[i] = scan;
      } else {
        copies[i] = copyOf(given);
      }
    }
    return copies;
  }

  private void requireFixed(Scan.@Nullable Bound bound) {
    if (bound != null && copyOf(bound.value()) instanceof List) {
      throw VarveException.invalid("a scan is bounded by a list");
    }
  }

  private @Nullable Object copyOf(@Nullable Object value) {
    ByteWriter out = new ByteWriter();
    ValueCodec.write(out, value);
    argumentBytes += out.size();
    Object copy = ValueCodec.readNullable(new ByteReader(out.buffer(), 0, out.size()));
    if (!Objects.equals(copy, value)) {
      throw VarveException.invalid("an argument cannot be copied");
    }
    return copy;
  }

  /** No answer to a read is the beginning of another. Throws at one that has no bytes. */
  private static void write(ByteWriter out, @Nullable Object result) {
    switch (result) {
      case Db unused -> {}
      case Iterator<?> unused -> {}
      case Schema schema -> out.writeSigned(schema.t());
      case Attribute attribute -> ValueCodec.write(out, attribute.id());
      case Datom datom -> {
        out.writeByte(datom.added() ? -1 : -2);
        out.writeVarLong(datom.e()).writeVarLong(datom.a()).writeVarLong(datom.t());
        ValueCodec.write(out, datom.v());
      }
      case List<?> items -> {
        out.writeByte(ValueCodec.LIST).writeVarLong(items.size());
        for (int i = 0; i < items.size() && out.size() <= MOST_BYTES; i++) {
          write(out, items.get(i));
        }
      }
      case null, default -> ValueCodec.write(out, result);
    }
  }
}
