package dev.varve.api;

import dev.varve.model.Bytes;
import dev.varve.model.Coercion;
import dev.varve.model.Keyword;
import dev.varve.model.ValueSet;
import dev.varve.model.VarveException;
import java.lang.invoke.MethodType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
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
  private final Class<?> target;
  private final Map<String, Object> constants = new HashMap<>();

  ComponentReader(RecordComponent component) {
    this.component = component;
    this.declared = component.getType();
    if (declared != List.class && declared != Set.class && declared != Optional.class) {
      this.target = MethodType.methodType(declared).wrap().returnType();
    } else if (component.getGenericType() instanceof ParameterizedType holder
        && holder.getActualTypeArguments()[0] instanceof Class<?> item) {
      this.target = item;
    } else {
      this.target = Object.class;
    }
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

  @Nullable Object read(@Nullable Object value, PulledNames names) {
    if (declared == List.class || declared == Set.class) {
      Collection<?> given =
          value instanceof Collection<?> many ? many : value == null ? List.of() : List.of(value);
      List<@Nullable Object> items = new ArrayList<>(given.size());
      for (Object item : given) {
        items.add(item == null ? null : convert(item, names));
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
          case Map<?, ?> _, List<?> _ when target.isRecord() ->
              RecordShape.of(target).read(value, names);
          case Keyword keyword when target == String.class -> keyword.text();
          case Keyword keyword -> constants.get(plain(keyword.name()));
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

  private static String plain(String name) {
    return name.toLowerCase(Locale.ROOT).replace('_', '-');
  }

  private VarveException refusal(String why) {
    return VarveException.invalid(
        component.getDeclaringRecord().getSimpleName() + "." + component.getName() + " " + why);
  }
}
