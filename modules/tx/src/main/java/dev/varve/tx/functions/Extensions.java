package dev.varve.tx.functions;

import dev.varve.db.Db;
import dev.varve.model.Coercion;
import dev.varve.model.Symbol;
import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;
import dev.varve.tx.AttributePredicate;
import dev.varve.tx.EntityPredicate;
import dev.varve.tx.GivenName;
import dev.varve.tx.Place;
import dev.varve.tx.TxFunction;
import dev.varve.tx.protocol.EncodedRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The functions and predicates on the class path. A request can name no other code. */
public final class Extensions {
  static volatile @Nullable Isolation isolation;

  private final Map<String, TxFunction> functions = load(TxFunction.class, TxFunction::name);
  private final Map<String, EntityPredicate> entityPredicates =
      load(EntityPredicate.class, EntityPredicate::name);
  private final Map<String, AttributePredicate> attributePredicates =
      load(AttributePredicate.class, AttributePredicate::name);

  private final @Nullable Isolation apart = isolation;
  private final Consumer<String> missing;

  /** Takes what hears of a name that a request needs and that is not here. It may throw. */
  public Extensions(Consumer<String> missing) {
    this.missing = missing;
    if (apart != null) {
      functions.replaceAll((name, unused) -> apart.function(name));
      entityPredicates.replaceAll((name, unused) -> apart.entityPredicate(name));
      attributePredicates.replaceAll((name, unused) -> apart.attributePredicate(name));
    }
  }

  /** Returns what a call expands to, in the form in which requests arrive. */
  public List<Object> call(Calls calls, Db db, List<?> call, Place place) {
    String name = GivenName.of(call.getFirst());
    TxFunction function = functions.get(name);
    if (function == null) {
      missing.accept(name);
      throw place.invalid(
          "unknown operation "
              + Coercion.describe(call.getFirst())
              + ": use db/add, db/retract, db/retractEntity, db/cas, db/unchangedSince, or a"
              + " transaction function on the class path");
    }
    return calls.guarded(
        name,
        place,
        () -> {
          List<?> result = function.apply(calls.watched(db), call.subList(1, call.size()));
          EncodedRequest encoded = EncodedRequest.of(TxRequest.of(result));
          calls.returned(encoded.body().length);
          return encoded.decode().data();
        });
  }

  boolean areStandIns() {
    return apart != null;
  }

  boolean wereDisturbed() {
    return apart != null && apart.wasDisturbed();
  }

  /** Lists them all, sorted. */
  public List<String> names() {
    return Stream.of(functions, entityPredicates, attributePredicates)
        .flatMap(kind -> kind.keySet().stream())
        .sorted()
        .toList();
  }

  public EntityPredicate entityPredicate(Symbol name, Place place) {
    return find(entityPredicates, "EntityPredicate", name, place);
  }

  public AttributePredicate attributePredicate(Symbol name, Place place) {
    return find(attributePredicates, "AttributePredicate", name, place);
  }

  private <T> T find(Map<String, T> found, String kind, Symbol name, Place place) {
    T extension = found.get(name.text());
    if (extension == null) {
      missing.accept(name.text());
      throw place.invalid("no " + kind + " named " + name + " is on the class path");
    }
    return extension;
  }

  private static <T> Map<String, T> load(Class<T> kind, Function<T, String> name) {
    Map<String, T> found = new HashMap<>();
    for (T extension : ServiceLoader.load(kind)) {
      T other = found.put(name.apply(extension), extension);
      if (other != null) {
        throw VarveException.invalid(
            "%s and %s are both named %s"
                .formatted(
                    other.getClass().getName(),
                    extension.getClass().getName(),
                    name.apply(extension)));
      }
    }
    return found;
  }
}
