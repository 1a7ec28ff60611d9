package dev.varve.model.codec;

import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.ValueCodec;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Writes and reads values of one type. */
public interface Codec<T> {
  void write(ByteWriter out, T value);

  T read(ByteReader in);

  /**
   * Derives a codec from a record's components, in their order and without their names.
   *
   * <p>A component may be a long, int, double, boolean, string, UUID, byte or long array, {@link
   * dev.varve.model.Frame}, enum, record, sealed interface of records, list or map of these, or an
   * {@code Object} that {@link ValueCodec} takes. It may be {@code @Nullable}. Enums and sealed
   * interfaces are written by position, so add new cases last. A type cannot contain itself.
   */
  @SuppressWarnings("unchecked") // The codec is derived from this very class.
  static <T> Codec<T> of(Class<T> type) {
    return (Codec<T>) DerivedCodecs.derive(type);
  }

  default byte[] encode(T value) {
    ByteWriter out = new ByteWriter();
    write(out, value);
    return out.toArray();
  }

  /** Reads a value that must fill the array. */
  default T decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    T value = read(in);
    in.requireEnd();
    return value;
  }

  /** Makes a codec of its two halves. */
  static <T> Codec<T> of(BiConsumer<ByteWriter, T> writer, Function<ByteReader, T> reader) {
    return new Codec<>() {
      @Override
      public void write(ByteWriter out, T value) {
        writer.accept(out, value);
      }

      @Override
      public T read(ByteReader in) {
        return reader.apply(in);
      }
    };
  }
}
