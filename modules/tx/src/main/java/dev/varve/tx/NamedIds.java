package dev.varve.tx;

import dev.varve.model.Attribute;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Keyword;
import dev.varve.model.Schema;
import dev.varve.model.Symbol;
import dev.varve.model.ValueType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds, in what a caller gave, the ids of entities that were created with an ident after a fork.
 * Their family is too small for a restore to skip all that the parent gave. Such an id looks like
 * any other small number, so only its place and the schema tell it from an amount.
 */
public final class NamedIds {
  private final Schema schema;
  private final Schema atFork;
  private final boolean writing;
  private final LongConsumer found;

  /** If {@code writing}, ids that this schema lacks count too, since the writer may have them. */
  public NamedIds(Schema schema, long forkT, boolean writing, LongConsumer found) {
    this.schema = schema;
    this.atFork = schema.asOf(forkT);
    this.writing = writing;
    this.found = found;
  }

  public Schema schema() {
    return schema;
  }

  /** Takes an id, a name or a lookup ref. */
  public void entity(@Nullable Object given) {
    if (given instanceof Number number) {
      id(number, writing);
    } else if (parts(given).size() == 2) {
      value(attribute(parts(given).getFirst()), parts(given).getLast());
    }
  }

  /** Takes what may be an entity, or hold some, and may as well not. */
  public void possible(@Nullable Object given) {
    if (given instanceof Number number) {
      id(number, false);
    } else if (isLookupRef(given)) {
      entity(given);
    } else if (given instanceof Map<?, ?> map) {
      map(map);
    } else {
      parts(given).forEach(this::possible);
    }
  }

  /** Takes the leading components of an index. */
  public void components(Index index, List<?> components) {
    Object name = null;
    Object value = null;
    for (int i = 0; i < Math.min(3, components.size()); i++) {
      switch (index.name().charAt(i)) {
        case 'E' -> entity(components.get(i));
        case 'A' -> name = components.get(i);
        default -> value = components.get(i);
      }
    }
    value(attribute(name), value);
  }

  /** Takes an attribute and values of it. */
  public void values(@Nullable Object name, @Nullable Object... values) {
    Attribute attribute = attribute(name);
    Arrays.stream(values).forEach(value -> value(attribute, value));
  }

  /** Takes a transaction's data. Only a function knows what its own arguments are. */
  public void operations(List<?> data) {
    for (Object operation : data) {
      List<?> op = parts(operation);
      if (operation instanceof Map<?, ?> map) {
        map(map);
      } else if (op.size() > 1) {
        switch (name(op.getFirst())) {
          case "db/add", "db/retract", "db/cas", "db.fn/cas" -> {
            entity(op.get(1));
            if (op.size() > 2) {
              values(op.get(2), op.subList(3, op.size()).toArray());
            }
          }
          case "db/retractEntity", "db.fn/retractEntity", "db/unchangedSince" -> entity(op.get(1));
          default -> {}
        }
      }
    }
  }

  private void map(Map<?, ?> map) {
    map.forEach((key, given) -> {
      Attribute attribute = attribute(key);
      String name = name(key);
      boolean refs =
          attribute != null
              ? attribute.isRef()
              : name.equals("db/id") || name.equals("db/ensure") || name.contains("/_");
      if (refs) {
        entities(given);
      } else if (attribute != null && attribute.many() && isNested(given)) {
        parts(given).forEach(tuple -> value(attribute, tuple));
      } else {
        value(attribute, given);
      }
    });
  }

  private void entities(@Nullable Object given) {
    if (given instanceof Map<?, ?> map) {
      map(map);
    } else if (given instanceof Number || isLookupRef(given)) {
      entity(given);
    } else {
      parts(given).forEach(this::entities);
    }
  }

  /** An attribute that this schema lacks may be one that the writer already has. */
  void value(@Nullable Attribute attribute, @Nullable Object given) {
    if (attribute == null) {
      possible(given);
    } else if (attribute.isRef()) {
      entity(given);
    } else if (attribute.tupleTypes().contains(ValueType.REF)) {
      List<ValueType> types = attribute.tupleTypes();
      List<?> slots = parts(given);
      for (int i = 0; i < slots.size(); i++) {
        if (types.get(Math.min(i, types.size() - 1)) == ValueType.REF) {
          entity(slots.get(i));
        }
      }
    }
  }

  private @Nullable Attribute attribute(@Nullable Object given) {
    if (given instanceof Number number) {
      id(number, writing);
      return schema.attribute(number.longValue());
    }
    return schema.attribute(new Keyword(name(given)));
  }

  private void id(Number number, boolean evenIfUnknown) {
    long e = number.longValue();
    if (e >= Ids.FIRST_USER_MEMBER
        && e < Ids.MEMBERS_PER_FAMILY
        && (evenIfUnknown || schema.wasEverNamed(e))
        && !atFork.wasEverNamed(e)) {
      found.accept(e);
    }
  }

  private boolean isLookupRef(@Nullable Object given) {
    List<?> parts = parts(given);
    return parts.size() == 2
        && !(parts.getFirst() instanceof Number)
        && attribute(parts.getFirst()) != null;
  }

  private static boolean isNested(@Nullable Object given) {
    return parts(given).stream().noneMatch(part -> parts(part).isEmpty());
  }

  private static String name(@Nullable Object given) {
    return switch (given) {
      case String text -> text.startsWith(":") ? text.substring(1) : text;
      case Keyword keyword -> keyword.text();
      case Symbol symbol -> symbol.text();
      case null, default -> "";
    };
  }

  private static List<?> parts(@Nullable Object given) {
    return switch (given) {
      case List<?> items -> items;
      case Collection<?> items -> new ArrayList<>(items);
      case Object[] items -> Arrays.asList(items);
      case null, default -> List.of();
    };
  }
}
