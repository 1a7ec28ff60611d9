package dev.varve.api;

import dev.varve.model.Attribute;
import dev.varve.model.Coercion;
import dev.varve.model.ErrorCode;
import dev.varve.model.KeyedRow;
import dev.varve.model.Keyword;
import dev.varve.model.PulledEntity;
import dev.varve.model.Schema;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import dev.varve.model.text.Edn;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.RecordComponent;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One record class: the attribute of each component, and how to build it. See {@link Records}. */
final class RecordShape {
  /** The key that every entity of a record that holds itself has, unless a cycle cut it short. */
  private static final Keyword WHOLE = new Keyword("record/whole");

  private static final ClassValue<RecordShape> SHAPES =
      new ClassValue<>() {
        @Override
        protected RecordShape computeValue(Class<?> type) {
          return new RecordShape(type);
        }
      };

  /**
   * One component.
   *
   * @param own its key if an earlier component reads its attribute too, perhaps in another way
   * @param spellings the attributes that it may stand for, of which the first is preferred
   * @param columns the names that a query may give its column
   */
  private record Component(
      Keyword own, List<Keyword> spellings, List<String> columns, ComponentReader reader) {
    Keyword attribute(Schema schema, Schema newest) {
      for (Schema known : List.of(schema, newest)) {
        for (Keyword spelling : spellings) {
          if (known.attribute(spelling) != null) {
            return spelling;
          }
        }
      }
      return spellings.getFirst();
    }
  }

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
        IntStream.range(0, declared.length)
            .mapToObj(i ->
                new Component(
                    new Keyword("record/component" + i),
                    spellings(declared[i]),
                    names(declared[i].getName()),
                    new ComponentReader(declared[i])))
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

  String pattern(Schema schema, Schema newest) {
    StringBuilder edn = new StringBuilder(256);
    pattern(schema, newest, new ArrayDeque<>(), edn);
    return edn.toString();
  }

  private void pattern(Schema schema, Schema newest, Deque<Class<?>> outer, StringBuilder edn) {
    if (outer.contains(type)) {
      throw VarveException.invalid(
          "%s and %s hold each other, which no pattern can read: give one of them an id instead"
              .formatted(type.getSimpleName(), outer.getFirst().getSimpleName()));
    }
    outer.push(type);
    edn.append('[');
    List<Keyword> names = components.stream().map(one -> one.attribute(schema, newest)).toList();
    boolean recurses = false;
    for (int i = 0; i < names.size(); i++) {
      ComponentReader reader = components.get(i).reader();
      Keyword name = names.get(i);
      Attribute attribute = (schema.attribute(name) != null ? schema : newest).attribute(name);
      // A reverse name is not in the schema.
      boolean ref =
          attribute == null ? name.name().startsWith("_") : attribute.type() == ValueType.REF;
      String selection =
          names.indexOf(name) == i
              ? Edn.print(name)
              : "[%s :as %s]".formatted(Edn.print(name), components.get(i).own());
      if (!ref || !(reader.target().isRecord() || reader.takesKeywords())) {
        edn.append(selection).append(' ');
        continue;
      }
      edn.append('{').append(selection).append(' ');
      if (reader.takesKeywords()) {
        edn.append("[:db/id :db/ident]");
      } else if (reader.target() == type) {
        edn.append("...");
        recurses = true;
      } else {
        of(reader.target()).pattern(schema, newest, outer, edn);
      }
      edn.append("} ");
    }
    outer.pop();
    // A pull leaves out a nested entity that matches nothing, and gives only the id of one at which
    // a cycle ends.
    if ((recurses || !outer.isEmpty()) && !names.contains(ComponentReader.ID)) {
      edn.append(ComponentReader.ID);
    }
    if (recurses) {
      edn.append("[:db/ident :as ").append(WHOLE).append(" :default true]");
    }
    edn.append(']');
  }

  Object read(@Nullable Object result, PulledNames names) {
    @Nullable Object[] values = new Object[components.size()];
    if (result instanceof Map<?, ?> map) {
      for (int i = 0; i < values.length; i++) {
        Object value = valueIn(map, components.get(i), names);
        if (components.get(i).reader().target() == type && map.containsKey(WHOLE)) {
          refuseCycle(value);
        }
        ComponentReader reader = components.get(i).reader();
        values[i] =
            map instanceof KeyedRow ? reader.readColumn(value, names) : reader.read(value, names);
      }
    } else if (result instanceof List<?> row && row.size() == values.length) {
      for (int i = 0; i < values.length; i++) {
        values[i] = components.get(i).reader().readColumn(row.get(i), names);
      }
      if (row.size() == 1 && row.getFirst() instanceof Map<?, ?> pulled) {
        refuseOwnPull(pulled, names);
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

  /**
   * A row's one column is the record's one component. A pull that asks for that component's own
   * attribute is more likely meant as the whole record, and nothing tells which.
   */
  private void refuseOwnPull(Map<?, ?> column, PulledNames names) {
    Component sole = components.getFirst();
    if (column instanceof PulledEntity pulled
        && !sole.reader().target().isInstance(column)
        && !sole.spellings().contains(ComponentReader.ID)
        && Stream.concat(sole.spellings().stream(), sole.columns().stream().map(Keyword::new))
            .anyMatch(name ->
                pulled.selects(name)
                    || column.containsKey(name)
                    || (pulled.selectsAll() && names.isAttribute(name)))) {
      throw sole.reader()
          .refusal(
              "is the only component, and its column is a pull that could be the whole record: find [(pull ...) ...] to read it so, or else name the column with :keys");
    }
  }

  private void refuseCycle(@Nullable Object inner) {
    if (inner instanceof List<?> many) {
      many.forEach(this::refuseCycle);
    } else if (inner instanceof Map<?, ?> entity && !entity.containsKey(WHOLE)) {
      throw VarveException.invalid(
          "%s holds itself, and the refs go round in a cycle at entity %s, which no record can hold: read that ref as an id"
              .formatted(type.getSimpleName(), entity.get(ComponentReader.ID)));
    }
  }

  /** Finds a component's value in a pulled entity, or in a row whose columns have names. */
  private @Nullable Object valueIn(Map<?, ?> map, Component component, PulledNames names) {
    Object key = keyIn(map, component, names);
    if (key == null) {
      refuseUnlessAbsent(map, component, names);
      return null;
    }
    Object value = map.get(key);
    if (map instanceof KeyedRow || !(value instanceof List<?> items)) {
      return value;
    }
    // Only the schema tells several values from a tuple, which holds no pulled entity.
    Keyword name = key instanceof Keyword given ? PulledEntity.nameOf(map, given) : null;
    if (items.stream().anyMatch(Map.class::isInstance) || (name != null && names.isMany(name))) {
      component.reader().checkTakesSeveral();
    }
    boolean isTuple = name != null && !items.isEmpty() && names.isOneTuple(name);
    return isTuple && component.reader().takesTuples() ? List.of(value) : value;
  }

  /** Returns the first of the keys that may stand for a component which a map has, or null. */
  private @Nullable Object keyIn(Map<?, ?> map, Component component, PulledNames names) {
    boolean isRow = map instanceof KeyedRow;
    if (map.containsKey(component.own())) {
      return component.own();
    }
    for (Keyword spelling : component.spellings()) {
      Object key = isRow ? spelling.text() : spelling;
      if (map.containsKey(key)) {
        return key;
      }
      Keyword then = names.atBasis(spelling);
      if (map.containsKey(then)) {
        return then;
      }
    }
    for (String column : component.columns()) {
      // Among attributes that have a namespace, one that has none is not a column of the same name,
      // as a key from :as is.
      Keyword key = new Keyword(column);
      boolean has = map.containsKey(key);
      if (isRow || !has || !PulledEntity.nameOf(map, key).equals(key) || hasOnlyBareKeys(map)) {
        if (map.containsKey(column)) {
          return column;
        } else if (has) {
          return key;
        }
      }
    }
    return null;
  }

  /** Takes a component that a map has no key for, which is right only if it has no value. */
  private void refuseUnlessAbsent(Map<?, ?> map, Component component, PulledNames names) {
    if (map instanceof PulledEntity pulled && pulled.isUnread()) {
      throw component
          .reader()
          .refusal(
              "belongs to entity %s, of which the pull gave only the id: follow that ref in the pattern, or read it as a long"
                  .formatted(map.get(ComponentReader.ID)));
    }
    // A pull leaves out what has no value, so only a key that nothing takes shows a wrong name.
    if (map instanceof KeyedRow
        || (hasOnlyBareKeys(map) && !map.keySet().stream().allMatch(this::isColumn))) {
      throw VarveException.invalid(
          "%s needs a column named %s, and the row has only %s"
              .formatted(type.getSimpleName(), component.columns().getLast(), map.keySet()));
    }
    if (map instanceof PulledEntity pulled && !isKnown(pulled, component, names)) {
      throw component
          .reader()
          .refusal("stands for the unknown attribute " + component.spellings().getFirst());
    }
  }

  private static boolean isKnown(PulledEntity pulled, Component component, PulledNames names) {
    for (Keyword spelling : component.spellings()) {
      if (pulled.selects(spelling) || names.mayBeAttribute(spelling)) {
        return true;
      }
    }
    return pulled.selects(component.own())
        || component.columns().stream()
            .map(Keyword::new)
            .anyMatch(column ->
                !((Map<?, ?>) pulled).containsKey(column)
                    && (pulled.selects(column) || names.mayBeAttribute(column)));
  }

  private boolean hasOnlyBareKeys(Map<?, ?> map) {
    for (Object key : map.keySet()) {
      if (key instanceof Keyword keyword
          && (keyword.text().indexOf('/') > 0
              || components.stream().anyMatch(one -> one.spellings().contains(keyword)))) {
        return false;
      }
    }
    return true;
  }

  private boolean isColumn(Object key) {
    Object name = key instanceof Keyword(String text) ? text : key;
    return components.stream().flatMap(one -> one.columns().stream()).anyMatch(name::equals);
  }

  private static List<Keyword> spellings(RecordComponent component) {
    Ident own = component.getAnnotation(Ident.class);
    if (own != null) {
      return List.of(Keyword.of(own.value()));
    }
    if (component.getName().equals("id")
        && (component.getType() == long.class || component.getType() == Long.class)) {
      return List.of(ComponentReader.ID);
    }
    Class<?> record = component.getDeclaringRecord();
    Ident namespace = record.getAnnotation(Ident.class);
    String prefix = namespace != null ? namespace.value() : hyphenated(record.getSimpleName());
    return names(component.getName()).stream()
        .map(name -> Keyword.of(prefix + "/" + name))
        .toList();
  }

  private static List<String> names(String camelCase) {
    return Stream.of(hyphenated(camelCase), camelCase).distinct().toList();
  }

  private static String hyphenated(String camelCase) {
    return camelCase.replaceAll("(?<=[\\p{Ll}\\d])(?=\\p{Lu})", "-").toLowerCase(Locale.ROOT);
  }
}
