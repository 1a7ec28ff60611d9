package dev.varve.api;

import dev.varve.model.Attribute;
import dev.varve.model.Coercion;
import dev.varve.model.ErrorCode;
import dev.varve.model.Keyword;
import dev.varve.model.Schema;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.RecordComponent;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One record class: the attribute of each component, and how to build it. See {@link Records}. */
final class RecordShape {
  private static final ClassValue<RecordShape> SHAPES =
      new ClassValue<>() {
        @Override
        protected RecordShape computeValue(Class<?> type) {
          return new RecordShape(type);
        }
      };

  private record Component(Keyword attribute, ComponentReader reader) {}

  private final Class<?> type;
  private final List<Component> components;
  private final Constructor<?> constructor;

  private RecordShape(Class<?> type) {
    this.type = type;
    RecordComponent[] declared = type.getRecordComponents();
    if (declared == null) {
      throw VarveException.invalid(type.getName() + " is not a record");
    }
    this.components =
        Arrays.stream(declared)
            .map(one -> new Component(attribute(one), new ComponentReader(one)))
            .toList();
    try {
      this.constructor =
          type.getDeclaredConstructor(
              Arrays.stream(declared).map(RecordComponent::getType).toArray(Class<?>[]::new));
    } catch (NoSuchMethodException e) {
      throw new IllegalStateException("every record has a canonical constructor", e);
    }
    constructor.setAccessible(true);
  }

  static RecordShape of(Class<?> type) {
    return SHAPES.get(type);
  }

  String pattern(Schema schema) {
    StringBuilder edn = new StringBuilder(256);
    pattern(schema, new ArrayDeque<>(), edn);
    return edn.toString();
  }

  private void pattern(Schema schema, Deque<Class<?>> outer, StringBuilder edn) {
    if (outer.contains(type)) {
      throw VarveException.invalid(
          "%s and %s hold each other, which no pattern can read: give one of them an id instead"
              .formatted(type.getSimpleName(), outer.getFirst().getSimpleName()));
    }
    outer.push(type);
    edn.append('[');
    for (Component component : components) {
      Class<?> target = component.reader().target();
      Attribute attribute = schema.attribute(component.attribute());
      // A reverse name is not in the schema, nor is an attribute that was created after the basis.
      boolean ref =
          attribute == null
              ? component.attribute().name().startsWith("_")
              : attribute.type() == ValueType.REF;
      if (!ref || !(target.isRecord() || component.reader().takesKeywords())) {
        edn.append(component.attribute()).append(' ');
        continue;
      }
      edn.append('{').append(component.attribute()).append(' ');
      if (component.reader().takesKeywords()) {
        edn.append("[:db/id :db/ident]");
      } else if (target == type) {
        edn.append("...");
      } else {
        of(target).pattern(schema, outer, edn);
      }
      edn.append("} ");
    }
    edn.append(']');
    outer.pop();
  }

  Object read(@Nullable Object result) {
    @Nullable Object[] values = new Object[components.size()];
    if (result instanceof Map<?, ?> entity) {
      for (int i = 0; i < values.length; i++) {
        values[i] = components.get(i).reader().read(entity.get(components.get(i).attribute()));
      }
    } else if (result instanceof List<?> row && row.size() == values.length) {
      for (int i = 0; i < values.length; i++) {
        values[i] = components.get(i).reader().read(row.get(i));
      }
    } else {
      throw VarveException.invalid(
          "%s needs a pulled entity or a row of %d columns, not %s"
              .formatted(type.getSimpleName(), values.length, Coercion.describe(result)));
    }
    try {
      return constructor.newInstance(values);
    } catch (ReflectiveOperationException e) {
      Throwable cause = e instanceof InvocationTargetException ? e.getCause() : e;
      throw new VarveException(
          ErrorCode.INVALID, type.getSimpleName() + " refused its values: " + cause, cause);
    }
  }

  private static Keyword attribute(RecordComponent component) {
    Ident own = component.getAnnotation(Ident.class);
    if (own != null) {
      return Keyword.of(own.value());
    }
    if (component.getName().equals("id")
        && (component.getType() == long.class || component.getType() == Long.class)) {
      return ComponentReader.ID;
    }
    Class<?> record = component.getDeclaringRecord();
    Ident namespace = record.getAnnotation(Ident.class);
    return Keyword.of(
        (namespace != null ? namespace.value() : hyphenated(record.getSimpleName()))
            + "/"
            + hyphenated(component.getName()));
  }

  private static String hyphenated(String camelCase) {
    return camelCase.replaceAll("(?<=[\\p{Ll}\\d])(?=\\p{Lu})", "-").toLowerCase(Locale.ROOT);
  }
}
