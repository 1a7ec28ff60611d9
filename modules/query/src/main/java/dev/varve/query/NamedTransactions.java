package dev.varve.query;

import dev.varve.model.Ids;
import dev.varve.model.Symbol;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the transactions that a query's caller names by number: the constants and arguments that
 * calls and rules connect to what goes into {@code t->tx}, or comes out of {@code tx->t}. Numbers
 * that only stored facts supply are not the caller's.
 */
public final class NamedTransactions {
  private static final Symbol RULES = new Symbol("%");

  /** Functions that make a value of their arguments, and do not compare one with another. */
  private static final Set<String> COMBINING =
      Set.of("tuple", "str", "+", "*", "/", "quot", "rem", "mod");

  /** A variable of one body, or one call or constant. */
  private static final class Place {
    final List<Place> linked = new ArrayList<>();
    final List<@Nullable Object> values = new ArrayList<>();

    /** For the arguments of a combining call, its result, which is all that one of them reaches. */
    @Nullable Place result;

    void link(Place other) {
      linked.add(other);
      other.linked.add(this);
    }
  }

  private record Step(Place from, Place to) {
    List<Place> onward() {
      return to.result == null || to.result.equals(from) ? to.linked : List.of(to.result);
    }
  }

  private final IdentityHashMap<Body, Map<Integer, Place>> variables = new IdentityHashMap<>();
  private final Map<Symbol, @Nullable Object> named = new HashMap<>();
  private final Deque<Step> numbers = new ArrayDeque<>();

  private NamedTransactions() {}

  /**
   * Returns their entities.
   *
   * @param arguments one for each of {@link Datalog#inputs}
   */
  public static List<Long> in(Object query, List<@Nullable Object> arguments) {
    int rules = Datalog.readInputs(query).indexOf(RULES.text());
    Program program = Datalog.parse(query, rules < 0 ? null : arguments.get(rules));
    NamedTransactions found = new NamedTransactions();
    for (int i = 0; i < arguments.size(); i++) {
      Program.Input input = program.inputs().get(i);
      if (input.binding() == null) {
        found.named.put(input.name(), arguments.get(i));
      } else {
        found.bind(program.body(), input.binding(), arguments.get(i));
      }
    }
    found.read(program.body());
    program.rules().forEach(rule -> rule.bodies.forEach(found::read));
    return found.entities();
  }

  private void bind(Body body, Binding binding, @Nullable Object value) {
    List<?> parts = parts(value);
    switch (binding) {
      case Binding.Scalar(Term term) -> place(body, term).values.add(value);
      case Binding.Each(Binding each) -> parts.forEach(part -> bind(body, each, part));
      case Binding.Tuple(List<Binding> slots) -> {
        for (int i = 0; i < Math.min(slots.size(), parts.size()); i++) {
          bind(body, slots.get(i), parts.get(i));
        }
      }
    }
  }

  private void read(Body body) {
    for (Clause clause : body.clauses()) {
      switch (clause) {
        case Clause.Call call -> read(body, call);
        case Clause.Use use -> {
          for (Body used : use.rule().bodies) {
            for (int i = 0; i < use.args().size(); i++) {
              place(body, use.args().get(i)).link(place(used, used.head().get(i)));
            }
          }
        }
        case Clause.Pattern pattern -> {
          List<Binding> columns =
              pattern.terms().stream().<Binding>map(Binding.Scalar::new).toList();
          bind(body, new Binding.Each(new Binding.Tuple(columns)), named.get(pattern.source()));
        }
      }
    }
  }

  private void read(Body body, Clause.Call call) {
    String name = call.function().name();
    if (name.equals("ground")
        && call.binding() != null
        && call.args().getFirst() instanceof Term.Constant constant) {
      bind(body, call.binding(), constant.value().raw());
      return;
    }
    Place in = new Place();
    Place out = new Place();
    if (name.equals("get-else")) {
      in.link(place(body, call.args().getLast()));
    } else if (!call.function().readsDatabase()) {
      call.args().forEach(term -> in.link(place(body, term)));
    }
    if (call.binding() != null) {
      call.binding().terms().forEach(term -> out.link(place(body, term)));
    }
    switch (name) {
      case "t->tx" -> numbers.add(new Step(in, in));
      case "tx->t" -> numbers.add(new Step(out, out));
      default -> {
        in.link(out);
        in.result = COMBINING.contains(name) ? out : null;
      }
    }
  }

  private Place place(Body body, Term term) {
    if (term instanceof Term.Variable variable) {
      return variables
          .computeIfAbsent(body, _ -> new HashMap<>())
          .computeIfAbsent(variable.slot(), _ -> new Place());
    }
    Place place = new Place();
    if (term instanceof Term.Constant constant) {
      place.values.add(constant.value().raw());
    }
    return place;
  }

  private List<Long> entities() {
    List<Long> entities = new ArrayList<>();
    Set<Place> seen = new HashSet<>();
    Set<Step> taken = new HashSet<>();
    while (!numbers.isEmpty()) {
      Step step = numbers.remove();
      if (seen.add(step.to())) {
        step.to().values.forEach(value -> collect(value, entities));
      }
      for (Place place : step.onward()) {
        Step next = new Step(step.to(), place);
        // Turning back would lead from a combined value to its other parts.
        if (!place.equals(step.from()) && taken.add(next)) {
          numbers.add(next);
        }
      }
    }
    return entities;
  }

  private static void collect(@Nullable Object value, List<Long> entities) {
    switch (value) {
      case Number number -> {
        long t = Ids.number(number.longValue());
        if (t > 0 && Ids.isPossible(t)) {
          entities.add(Ids.transaction(t));
        }
      }
      case String text when text.matches("[0-9]{1,18}") -> collect(Long.valueOf(text), entities);
      case null, default -> parts(value).forEach(part -> collect(part, entities));
    }
  }

  /** A map is a collection of pairs. */
  private static List<?> parts(@Nullable Object value) {
    return switch (value) {
      case Object[] items -> Arrays.asList(items);
      case Collection<?> items -> new ArrayList<>(items);
      case Map<?, ?> map ->
          map.entrySet().stream()
              .map(pair -> Arrays.asList(pair.getKey(), pair.getValue()))
              .toList();
      case null, default -> List.of();
    };
  }
}
