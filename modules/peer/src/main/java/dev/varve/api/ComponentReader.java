package dev.varve.api;

import dev.varve.model.Bytes;
import dev.varve.model.Coercion;
import dev.varve.model.Keyword;
import dev.varve.model.ValueSet;
import dev.varve.model.VarveException;
import java.lang.invoke.MethodType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.lang.reflect.WildcardType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Converts a value of a result to the type of one record component. See {@link Records}. */
final class ComponentReader {
  static final Keyword ID = new Keyword("db/id");
  private static final Keyword IDENT = new Keyword("db/ident");

  private final RecordComponent component;
  private final Class<?> declared;
  private final Type item;
  private final Class<?> target;
  private final boolean isRecord;
  private final Map<String, Object> constants = new HashMap<>();
  private final @Nullable Ident namespace;

  ComponentReader(RecordComponent component) {
    this.component = component;
    this.declared = component.getType();
    boolean holds = declared == List.class || declared == Set.class || declared == Optional.class;
    this.item = holds ? itemOf(component.getGenericType()) : component.getGenericType();
    this.target = holds ? classOf(item) : MethodType.methodType(declared).wrap().returnType();
    this.isRecord = target.isRecord();
    this.namespace = target.getAnnotation(Ident.class);
    if (target.isEnum()) {
      for (Object constant : target.getEnumConstants()) {
        constants.put(plain(((Enum<?>) constant).name()), constant);
      }
    }
  }

  /** Returns the class of the value, or of each value in a collection or an optional. */
  Class<?> target() {
    return target;
  }

  boolean takesKeywords() {
    return target == Keyword.class || target == String.class || target.isEnum();
  }

  /** Tells a collection of tuples from one of a tuple's slots, of which some are records too. */
  boolean takesTuples() {
    return (declared == List.class || declared == Set.class)
        && (Collection.class.isAssignableFrom(target)
            || (isRecord && !target.getPackageName().equals(Keyword.class.getPackageName())));
  }

  /** A record would otherwise take several values for a tuple. */
  void checkTakesSeveral() {
    if (isRecord && declared != List.class && declared != Set.class) {
      throw refusal("has a list of values: declare it as List<" + target.getSimpleName() + ">");
    }
  }

  /** As {@link #read}, for a query's column. Only a pull of nothing else stands for an id there. */
  @Nullable Object readColumn(@Nullable Object value, PulledNames names) {
    if (target == Long.class && value instanceof Map<?, ?> pulled && pulled.size() > 1) {
      throw refusal(
          "is a number, and its column is a pull: to read each pull as the record, find [(pull ...) ...]");
    }
    return read(value, names);
  }

  @Nullable Object read(@Nullable Object value, PulledNames names) {
    if (declared == List.class || declared == Set.class) {
      Collection<?> given =
          value instanceof Collection<?> many ? many : value == null ? List.of() : List.of(value);
      List<@Nullable Object> items = new ArrayList<>(given.size());
      for (Object one : given) {
        items.add(one == null ? null : convert(one, names));
      }
      return declared == List.class ? Collections.unmodifiableList(items) : new ValueSet(items);
    }
    if (value == null && declared.isPrimitive()) {
      throw refusal("has no value: declare it as " + target.getSimpleName() + " to allow that");
    }
    Object converted = value == null ? null : convert(value, names);
    return declared == Optional.class ? Optional.ofNullable(converted) : converted;
  }

  private Object convert(Object value, PulledNames names) {
    if (target.isInstance(value)) {
      if (!itemsFit(item, value)) {
        throw refusal(
            "is of type " + item.getTypeName() + ", and cannot hold " + Coercion.describe(value));
      }
      return value;
    }
    Object converted =
        switch (value) {
          case Map<?, ?> ref when takesKeywords() -> {
            // A since view hides an old ident's own fact, and a wildcard gives only the id.
            Object ident =
                ref.get(IDENT) == null && ref.get(ID) instanceof Long e
                    ? names.schema().ident(e)
                    : ref.get(IDENT);
            yield ident instanceof Keyword ? convert(ident, names) : null;
          }
          case Map<?, ?> ref when target == Long.class -> ref.get(ID);
          case Map<?, ?> unused when isRecord -> RecordShape.of(target).read(value, names);
          case List<?> unused when isRecord -> RecordShape.of(target).read(value, names);
          case Keyword keyword when target == String.class -> keyword.text();
          case Keyword keyword when isInNamespace(keyword) -> constants.get(plain(keyword.name()));
          case Long number when target == Integer.class && number == number.intValue() ->
              number.intValue();
          case Bytes bytes when target == byte[].class -> bytes.toArray();
          default -> null;
        };
    if (converted == null) {
      throw refusal(
          "is of type " + target.getSimpleName() + ", and cannot hold " + Coercion.describe(value));
    }
    return converted;
  }

  private boolean isInNamespace(Keyword keyword) {
    return namespace == null
        || keyword.equals(Keyword.of(namespace.value() + "/" + keyword.name()));
  }

  /** The items of a collection within another are not converted. */
  private static boolean itemsFit(Type type, Object value) {
    Type each = itemOf(type);
    return !(value instanceof Collection<?> items)
        || items.stream()
            .allMatch(one -> one == null || (classOf(each).isInstance(one) && itemsFit(each, one)));
  }

  private static Type itemOf(Type holder) {
    Type item =
        holder instanceof ParameterizedType known
            ? known.getActualTypeArguments()[0]
            : Object.class;
    return item instanceof WildcardType any ? any.getUpperBounds()[0] : item;
  }

  private static Class<?> classOf(Type type) {
    Type raw = type instanceof ParameterizedType known ? known.getRawType() : type;
    return raw instanceof Class<?> plain ? plain : Object.class;
  }

  private static String plain(String name) {
    return name.toLowerCase(Locale.ROOT).replace('_', '-');
  }

  VarveException refusal(String why) {
    return VarveException.invalid(
        component.getDeclaringRecord().getSimpleName() + "." + component.getName() + " " + why);
  }
}
