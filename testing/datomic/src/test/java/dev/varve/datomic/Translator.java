package dev.varve.datomic;

import clojure.java.api.Clojure;
import clojure.lang.BigInt;
import clojure.lang.IFn;
import clojure.lang.PersistentHashSet;
import clojure.lang.PersistentList;
import clojure.lang.PersistentVector;
import clojure.lang.RT;
import dev.varve.model.Bytes;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.Symbol;
import dev.varve.model.text.EdnList;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Date;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Carries data between Varve's classes and ids and Datomic's.
 *
 * <p>A number is taken for an entity if it is a known id. Generated values stay below the ids, and
 * the small ids of attributes and enumerations are never written as numbers.
 */
final class Translator {
  private static final Pattern LONG_NUMBER =
      Pattern.compile("(?<![\\w.\\-\"])\\d{7,16}(?![\\w.\\-\"])");
  private static final IFn READ_EDN = function("clojure.core", "read-string");

  static {
    // Queries call into this namespace, which two threads must not load at once.
    function("datomic.api", "ident");
  }

  private final Map<Long, Long> datomicIds = new HashMap<>();
  private final Map<Long, Long> varveIds = new HashMap<>();

  static IFn function(String namespace, String name) {
    Clojure.var("clojure.core", "require").invoke(Clojure.read(namespace));
    return Clojure.var(namespace, name);
  }

  /** Records that two ids are one entity. Returns false if either is known as another. */
  boolean pair(long varve, long datomic) {
    return datomicIds.computeIfAbsent(varve, _ -> datomic) == datomic
        && varveIds.computeIfAbsent(datomic, _ -> varve) == varve;
  }

  /** Returns null for an entity that has no partner. */
  Long varveId(long datomic) {
    return varveIds.get(datomic);
  }

  /** Reads generated text with Clojure's own reader, so that a mistake in Varve's would show. */
  Object read(String edn) {
    return READ_EDN.invoke(
        LONG_NUMBER.matcher(edn).replaceAll(id -> toDatomic(Long.valueOf(id.group())).toString()));
  }

  Object toDatomic(Object data) {
    return switch (data) {
      case null -> null;
      case Long id when id >= Ids.MEMBERS_PER_FAMILY -> datomicIds.getOrDefault(id, id);
      case Keyword keyword -> clojure.lang.Keyword.intern(keyword.text());
      case Symbol symbol -> clojure.lang.Symbol.intern(symbol.text());
      case Instant instant -> Date.from(instant);
      case Bytes bytes -> bytes.toArray();
      case View view -> view.datomic();
      case EdnList items -> PersistentList.create(each(items, this::toDatomic));
      case List<?> items -> PersistentVector.create(each(items, this::toDatomic));
      case Set<?> items -> PersistentHashSet.create(each(items, this::toDatomic));
      case Map<?, ?> map ->
          RT.map(
              map.entrySet().stream()
                  .flatMap(entry -> Stream.of(entry.getKey(), entry.getValue()))
                  .map(this::toDatomic)
                  .toArray());
      default -> data;
    };
  }

  Object toVarve(Object data) {
    return switch (data) {
      case null -> null;
      case Long id when id >= 1L << 40 -> varveIds.getOrDefault(id, id);
      case Integer number -> number.longValue();
      case BigInt number -> number.toBigInteger();
      case clojure.lang.Keyword keyword -> new Keyword(keyword.sym.toString());
      case clojure.lang.Symbol symbol -> new Symbol(symbol.toString());
      case Date date -> date.toInstant();
      case byte[] bytes -> Bytes.copyOf(bytes);
      case Set<?> items -> new LinkedHashSet<>(each(items, this::toVarve));
      case Map<?, ?> map -> {
        Map<Object, Object> copy = new LinkedHashMap<>();
        map.forEach((key, value) -> copy.put(toVarve(key), toVarve(value)));
        yield copy;
      }
      case Collection<?> items -> each(items, this::toVarve);
      default -> data;
    };
  }

  static List<Object> each(Collection<?> items, UnaryOperator<Object> change) {
    List<Object> changed = new ArrayList<>(items.size());
    items.forEach(item -> changed.add(change.apply(item)));
    return changed;
  }
}
