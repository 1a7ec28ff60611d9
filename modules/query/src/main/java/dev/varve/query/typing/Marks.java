package dev.varve.query.typing;

import dev.varve.model.Attribute;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.Symbol;
import dev.varve.model.ValueType;
import dev.varve.query.ast.Builtin;
import dev.varve.query.ast.Context;
import dev.varve.query.budget.Counted;
import dev.varve.query.value.Ordering;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tells an entity that has a name from the long that is its id, where one variable may hold either.
 * The entity equals both that long and the keyword that names it, though those two differ.
 *
 * <p>A mark is a symbol that cannot be stored, so rows sort, hash and spill it as any other value.
 */
final class Marks {
  private static final String ENTITY = "\ud800";

  /** What a variable attribute has found in {@code :db/ident}, which is no reference. */
  private static final String OWN_NAME = "\ud801";

  private static final int SLOT_BYTES = 32;

  private Marks() {}

  static @Nullable Object ofEntity(Context context, Symbol source, @Nullable Object value) {
    return value instanceof Long e && context.facts(source).schema().wasEverNamed(e)
        ? new Symbol(ENTITY + e + " " + source.text())
        : value;
  }

  /** Marks a value that was found in an attribute, as far as its flow needs that. */
  static @Nullable Object ofValue(
      Context context, Symbol source, Attribute attribute, NameFlow flow, @Nullable Object value) {
    List<ValueType> types = attribute.tupleTypes();
    if (value instanceof List<?> tuple && !types.isEmpty()) {
      return each(
          tuple,
          i ->
              types.get(Math.min(i, types.size() - 1)) == ValueType.REF && flow.at(i).isMixed()
                  ? ofEntity(context, source, tuple.get(i))
                  : tuple.get(i));
    }
    return attribute.isRef() && flow.isMixed() ? ofEntity(context, source, value) : value;
  }

  static Object ofOwnName(Keyword name) {
    return new Symbol(OWN_NAME + name.text());
  }

  static @Nullable Object plain(@Nullable Object value) {
    return switch (value) {
      case Symbol(String text) when text.startsWith(ENTITY) ->
          Long.valueOf(text.substring(1, text.indexOf(' ')));
      case Symbol(String text) when text.startsWith(OWN_NAME) -> new Keyword(text.substring(1));
      case Counted argument -> argument;
      case List<?> tuple -> each(tuple, i -> plain(tuple.get(i)));
      case null, default -> value;
    };
  }

  /** Tells whether a value would bear a mark if it were an entity. */
  static boolean isNumber(Context context, NameFlow flow, @Nullable Object value) {
    return value instanceof Long e
        && flow.isMixed()
        && flow.sources().stream()
            .allMatch(source -> context.facts(source).schema().wasEverNamed(e));
  }

  static boolean areEqual(
      Builtin.Arguments call, NameFlow flow, @Nullable Object one, @Nullable Object other) {
    if (one instanceof List<?> some && other instanceof List<?> others) {
      return some.size() == others.size()
          && IntStream.range(0, some.size())
              .allMatch(i -> areEqual(call, flow.at(i), some.get(i), others.get(i)));
    }
    return equalTo(call, flow, one).stream().anyMatch(form -> Ordering.same(form, other));
  }

  /** Tells whether a variable may hold one form of a value, though a clause has found another. */
  static boolean prevails(@Nullable Object held, @Nullable Object found, boolean entityFirst) {
    if (held instanceof List<?> some && found instanceof List<?> others) {
      return IntStream.range(0, some.size())
          .allMatch(i -> prevails(some.get(i), others.get(i), false));
    }
    return rank(held, entityFirst) >= rank(found, entityFirst);
  }

  /** Tells whether a form, or that of each of its slots, is among some equal values. */
  static boolean isAmong(@Nullable Object held, List<?> found) {
    if (held instanceof List<?> tuple) {
      return IntStream.range(0, tuple.size())
          .allMatch(i ->
              isAmong(
                  tuple.get(i),
                  each(
                      found,
                      j ->
                          found.get(j) instanceof List<?> other && i < other.size()
                              ? other.get(i)
                              : null)));
    }
    return found.stream().anyMatch(one -> Ordering.same(one, held));
  }

  private static int rank(@Nullable Object form, boolean entityFirst) {
    boolean isEntity = form instanceof Symbol(String mark) && mark.startsWith(ENTITY);
    return isEntity ? 2 : form instanceof Keyword ? (entityFirst ? 1 : 3) : 0;
  }

  /** Returns all that a value equals, and first itself. */
  static List<@Nullable Object> equalTo(
      Builtin.Arguments call, NameFlow flow, @Nullable Object value) {
    call.work().accept(1);
    List<@Nullable Object> all = new ArrayList<>();
    all.add(value);
    if (value instanceof List<?> tuple) {
      IntStream.range(0, tuple.size()).forEach(i -> vary(call, flow, all, i));
    } else if (flow.isMixed()) {
      addOthers(call.context(), flow, value, all);
    }
    return all;
  }

  private static void vary(
      Builtin.Arguments call, NameFlow flow, List<@Nullable Object> tuples, int slot) {
    for (int i = tuples.size() - 1; i >= 0; i--) {
      List<?> tuple = (List<?>) Objects.requireNonNull(tuples.get(i));
      List<@Nullable Object> forms = equalTo(call, flow.at(slot), tuple.get(slot));
      for (Object form : forms.subList(1, forms.size())) {
        call.room().accept((long) SLOT_BYTES * tuple.size());
        List<@Nullable Object> other = new ArrayList<>(tuple);
        other.set(slot, form);
        tuples.add(other);
      }
    }
  }

  private static void addOthers(
      Context context, NameFlow flow, @Nullable Object value, List<@Nullable Object> all) {
    Object plain = plain(value);
    if (value instanceof Symbol(String mark) && !value.equals(plain)) {
      all.add(plain);
      if (plain instanceof Long e) {
        Symbol source = new Symbol(mark.substring(mark.indexOf(' ') + 1));
        all.addAll(context.facts(source).schema().names(e));
      }
    }
    if (value instanceof Keyword name) {
      all.add(ofOwnName(name));
    }
    for (Symbol source : flow.sources()) {
      Object e =
          value instanceof Keyword name
              ? (Object) context.facts(source).schema().entity(name)
              : plain;
      if (e instanceof Long id
          && id != Ids.NONE
          && ofEntity(context, source, e) instanceof Symbol mark
          && !mark.equals(value)) {
        all.add(mark);
      }
    }
  }

  private static List<@Nullable Object> each(List<?> tuple, IntFunction<@Nullable Object> slot) {
    return IntStream.range(0, tuple.size()).<@Nullable Object>mapToObj(slot).toList();
  }
}
