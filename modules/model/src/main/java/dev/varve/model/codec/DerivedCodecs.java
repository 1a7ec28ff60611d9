package dev.varve.model.codec;

import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.ValueCodec;
import dev.varve.model.VarveException;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Builds the codecs that {@link Codec#of} describes. */
final class DerivedCodecs {
  private static final Codec<Object> LONG =
      codec(Long.class, ByteWriter::writeSigned, ByteReader::readSigned);
  private static final Codec<Object> INT =
      codec(Integer.class, (out, v) -> out.writeSigned(v), in -> (int) in.readSigned());
  private static final Codec<Object> BOOLEAN =
      codec(Boolean.class, (out, v) -> out.writeByte(v ? 1 : 0), in -> in.readByte() != 0);
  private static final Map<Type, Codec<Object>> SIMPLE =
      Map.ofEntries(
          Map.entry(long.class, LONG),
          Map.entry(Long.class, LONG),
          Map.entry(int.class, INT),
          Map.entry(Integer.class, INT),
          Map.entry(boolean.class, BOOLEAN),
          Map.entry(Boolean.class, BOOLEAN),
          Map.entry(
              double.class,
              codec(
                  Double.class,
                  (out, v) -> out.writeLong(Double.doubleToLongBits(v)),
                  in -> Double.longBitsToDouble(in.readLong()))),
          Map.entry(
              String.class, codec(String.class, ByteWriter::writeString, ByteReader::readString)),
          Map.entry(
              byte[].class, codec(byte[].class, ByteWriter::writeBytes, ByteReader::readBytes)),
          Map.entry(
              long[].class,
              codec(long[].class, DerivedCodecs::writeLongs, DerivedCodecs::readLongs)),
          Map.entry(
              UUID.class,
              codec(
                  UUID.class,
                  (out, v) ->
                      out.writeLong(v.getMostSignificantBits())
                          .writeLong(v.getLeastSignificantBits()),
                  in -> new UUID(in.readLong(), in.readLong()))),
          Map.entry(
              Frame.class,
              codec(
                  Frame.class,
                  (out, v) -> out.writeBytes(v.bytes()),
                  in -> new Frame(in.readBytes()))),
          Map.entry(Object.class, codec(Object.class, ValueCodec::write, ValueCodec::read)));

  private DerivedCodecs() {}

  static Codec<Object> derive(Type type) {
    Codec<Object> simple = SIMPLE.get(type);
    if (simple != null) {
      return simple;
    }
    return switch (type) {
      case Class<?> c when c.isRecord() -> new RecordCodec(c);
      case Class<?> c when c.isEnum() -> {
        List<?> cases = List.of(Objects.requireNonNull(c.getEnumConstants()));
        yield codec(
            Object.class, (out, v) -> out.writeByte(cases.indexOf(v)), in -> pick(cases, in));
      }
      case Class<?> c when c.isSealed() ->
          sealed(List.of(Objects.requireNonNull(c.getPermittedSubclasses())));
      case ParameterizedType p when p.getRawType().equals(List.class) ->
          list(derive(p.getActualTypeArguments()[0]));
      case ParameterizedType p when p.getRawType().equals(Map.class) ->
          map(derive(p.getActualTypeArguments()[0]), derive(p.getActualTypeArguments()[1]));
      default -> throw new IllegalArgumentException("no codec for " + type);
    };
  }

  private static Codec<Object> sealed(List<Class<?>> cases) {
    List<Codec<Object>> codecs = cases.stream().map(DerivedCodecs::derive).toList();
    return codec(
        Object.class,
        (out, value) -> {
          int index = cases.indexOf(value.getClass());
          codecs.get(index).write(out.writeByte(index), value);
        },
        in -> pick(codecs, in).read(in));
  }

  private static Codec<Object> list(Codec<Object> element) {
    return codec(
        Object.class,
        (out, value) -> {
          List<?> items = (List<?>) value;
          out.writeVarLong(items.size());
          for (Object item : items) {
            element.write(out, Objects.requireNonNull(item));
          }
        },
        in -> {
          List<Object> items = new ArrayList<>();
          for (int left = in.readLength(); left > 0; left--) {
            items.add(element.read(in));
          }
          return Collections.unmodifiableList(items);
        });
  }

  private static Codec<Object> map(Codec<Object> key, Codec<Object> value) {
    return codec(
        Object.class,
        (out, entries) -> {
          Map<?, ?> map = (Map<?, ?>) entries;
          out.writeVarLong(map.size());
          for (Map.Entry<?, ?> entry : map.entrySet()) {
            key.write(out, Objects.requireNonNull(entry.getKey()));
            value.write(out, Objects.requireNonNull(entry.getValue()));
          }
        },
        in -> {
          Map<Object, Object> map = new LinkedHashMap<>();
          for (int left = in.readLength(); left > 0; left--) {
            map.put(key.read(in), value.read(in));
          }
          return Collections.unmodifiableMap(map);
        });
  }

  private static void writeLongs(ByteWriter out, long[] values) {
    out.writeVarLong(values.length);
    for (long value : values) {
      out.writeSigned(value);
    }
  }

  private static long[] readLongs(ByteReader in) {
    long[] values = new long[in.readLength()];
    Arrays.setAll(values, unused -> in.readSigned());
    return values;
  }

  private static <T> T pick(List<T> cases, ByteReader in) {
    int index = in.readByte();
    if (index >= cases.size()) {
      throw VarveException.corrupt("case " + index + " does not exist: there are " + cases.size());
    }
    return cases.get(index);
  }

  private static <T> Codec<Object> codec(
      Class<T> type, BiConsumer<ByteWriter, T> write, Function<ByteReader, T> read) {
    return new Codec<>() {
      @Override
      public void write(ByteWriter out, Object value) {
        write.accept(out, type.cast(value));
      }

      @Override
      public Object read(ByteReader in) {
        return read.apply(in);
      }
    };
  }

  private static final class RecordCodec implements Codec<Object> {
    private record Field(
        Method accessor, Codec<Object> codec, boolean nullable, boolean unwritten) {}

    private final List<Field> fields = new ArrayList<>();
    private final Constructor<?> constructor;

    RecordCodec(Class<?> type) {
      RecordComponent[] components = Objects.requireNonNull(type.getRecordComponents());
      for (RecordComponent component : components) {
        Method accessor = component.getAccessor();
        accessor.setAccessible(true);
        fields.add(
            new Field(
                accessor,
                derive(component.getGenericType()),
                component.getAnnotatedType().isAnnotationPresent(Nullable.class),
                component.isAnnotationPresent(Unwritten.class)));
      }
      try {
        constructor =
            type.getDeclaredConstructor(
                Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
      } catch (NoSuchMethodException e) {
        throw new IllegalStateException(e);
      }
      constructor.setAccessible(true);
    }

    @Override
    public void write(ByteWriter out, Object record) {
      for (Field field : fields) {
        if (field.unwritten()) {
          continue;
        }
        Object value;
        try {
          value = field.accessor().invoke(record);
        } catch (ReflectiveOperationException e) {
          throw new IllegalStateException(e);
        }
        if (field.nullable()) {
          out.writeByte(value == null ? 0 : 1);
        }
        if (value != null || !field.nullable()) {
          field.codec().write(out, Objects.requireNonNull(value, field.accessor().getName()));
        }
      }
    }

    @Override
    public Object read(ByteReader in) {
      @Nullable Object[] values = new Object[fields.size()];
      for (int i = 0; i < values.length; i++) {
        Field field = fields.get(i);
        boolean absent = field.unwritten() || (field.nullable() && in.readByte() == 0);
        values[i] = absent ? null : field.codec().read(in);
      }
      try {
        return constructor.newInstance(values);
      } catch (InvocationTargetException e) {
        throw new VarveException(
            ErrorCode.CORRUPT, "a bad " + constructor.getName() + ": " + e.getCause(), e);
      } catch (ReflectiveOperationException e) {
        throw new IllegalStateException(e);
      }
    }
  }
}
