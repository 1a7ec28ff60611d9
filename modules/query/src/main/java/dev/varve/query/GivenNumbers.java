package dev.varve.query;

import dev.varve.model.Attribute;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.Schema;
import dev.varve.model.Symbol;
import dev.varve.model.ValueType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds the constants and arguments that a query takes for transactions or entities: those that
 * calls and rules connect to such a place. Numbers that only stored facts supply are not the
 * caller's. Those that it computes from the caller's alone are, and are watched as it runs.
 */
public final class GivenNumbers {
  private static final Symbol RULES = new Symbol("%");

  /** Functions that make a value of their arguments, and do not compare one with another. */
  private static final Set<String> COMBINING =
      Set.of("tuple", "str", "+", "*", "/", "quot", "rem", "mod");

  /** The most of the caller's values that one run tells apart from stored ones. */
  private static final int MOST_KEPT = 100_000;

  /** A variable of one body, or one call or constant. */
  private static final class Place {
    final List<Place> linked = new ArrayList<>();
    final List<@Nullable Object> values = new ArrayList<>();

    /** The places whose values it may take as they are. */
    final List<Place> takesFrom = new ArrayList<>();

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

  private record Valued(Place attribute, Place value) {}

  private record Call(String text, List<Place> arguments, Place result) {}

  /** A call with all the caller's values that may come to each argument, and those it has made. */
  private record Watched(Place result, List<List<CallersValues>> arguments, CallersValues made) {
    boolean takesOnlyCallers(List<@Nullable Object> held) {
      for (int i = 0; i < held.size(); i++) {
        Object value = Given.plain(held.get(i));
        if (!(held.get(i) instanceof Given given && given.kind() != Given.Kind.TUPLE)
            && arguments.get(i).stream().noneMatch(values -> values.contains(value))) {
          return false;
        }
      }
      return true;
    }
  }

  private final List<Call> calls = new ArrayList<>();
  private final IdentityHashMap<Body, Map<Integer, Place>> variables = new IdentityHashMap<>();
  private final Map<Symbol, @Nullable Object> named = new HashMap<>();
  private final List<Place> numbers = new ArrayList<>();
  private final List<Place> entities = new ArrayList<>();
  private final List<Valued> valued = new ArrayList<>();

  private GivenNumbers() {}

  /**
   * Reads a query and its rules.
   *
   * @param arguments one for each of {@link Datalog#inputs}
   */
  public static GivenNumbers in(Object query, List<@Nullable Object> arguments) {
    int rules = Datalog.readInputs(query).indexOf(RULES.text());
    Program program = Datalog.parse(query, rules < 0 ? null : arguments.get(rules));
    GivenNumbers found = new GivenNumbers();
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
    for (Find.Column column : program.find().columns()) {
      if (column instanceof Find.Pulled) {
        found.entities.add(found.place(program.body(), column.variable()));
      }
    }
    return found;
  }

  /**
   * Returns a watch on the values that the query computes from the caller's alone.
   *
   * @param any takes each such value, and the entities of those that are taken for transactions
   * @param entity takes those that may stand for entities, or hold some
   */
  public Watch watch(Schema schema, Consumer<Object> any, Consumer<Object> entity) {
    Set<Place> ofNumbers = reached(numbers);
    Set<Place> ofEntities = reached(entityPlaces(schema));
    Map<String, List<Watched>> watched = watched();
    return (String text, List<@Nullable Object> arguments, Object result) -> {
      for (Watched call : watched.getOrDefault(text, List.of())) {
        if (call.takesOnlyCallers(arguments)) {
          any.accept(result);
          if (ofNumbers.contains(call.result())) {
            List<Long> transactions = new ArrayList<>();
            collect(result, transactions);
            any.accept(transactions);
          }
          if (ofEntities.contains(call.result())) {
            entity.accept(result);
          }
          call.made().add(result);
        }
      }
    };
  }

  /** A variable may hold the caller's value in one row and a stored one in the next. */
  private Map<String, List<Watched>> watched() {
    AtomicInteger room = new AtomicInteger(MOST_KEPT);
    Map<Place, CallersValues> known = new HashMap<>();
    Function<Place, CallersValues> valuesOf =
        place ->
            known.computeIfAbsent(
                place,
                _ -> {
                  CallersValues values = new CallersValues(room);
                  place.values.forEach(values::add);
                  return values;
                });
    Map<String, List<Watched>> watched = new HashMap<>();
    for (Call call : calls) {
      List<List<CallersValues>> arguments =
          call.arguments().stream()
              .map(place -> origins(place).stream().map(valuesOf).toList())
              .toList();
      watched
          .computeIfAbsent(call.text(), _ -> new ArrayList<>())
          .add(new Watched(call.result(), arguments, valuesOf.apply(call.result())));
    }
    return watched;
  }

  private static List<Place> origins(Place place) {
    List<Place> origins = new ArrayList<>(List.of(place));
    Set<Place> seen = new HashSet<>(origins);
    for (int i = 0; i < origins.size(); i++) {
      origins.get(i).takesFrom.stream().filter(seen::add).forEach(origins::add);
    }
    return origins;
  }

  /** Returns the entities of those that go into {@code t->tx}, or meet {@code tx->t}. */
  public List<Long> transactions() {
    List<Long> transactions = new ArrayList<>();
    reaching(numbers).forEach(value -> collect(value, transactions));
    return transactions;
  }

  /** Returns the values that may stand for entities, or hold some. */
  public List<@Nullable Object> entities(Schema schema) {
    return reaching(entityPlaces(schema));
  }

  private List<Place> entityPlaces(Schema schema) {
    List<Place> places = new ArrayList<>(entities);
    for (Valued pattern : valued) {
      List<@Nullable Object> names = reaching(List.of(pattern.attribute()));
      if (names.isEmpty() || names.stream().anyMatch(name -> holdsRefs(schema, name))) {
        places.add(pattern.value());
      }
    }
    return places;
  }

  private static boolean holdsRefs(Schema schema, @Nullable Object name) {
    Attribute attribute =
        switch (name) {
          case Number id -> schema.attribute(id.longValue());
          case Keyword ident -> schema.attribute(ident);
          case String text -> schema.attribute(new Keyword(text.replaceFirst("^:", "")));
          case null, default -> null;
        };
    return attribute == null || attribute.isRef() || attribute.tupleTypes().contains(ValueType.REF);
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
              Place argument = place(body, use.args().get(i));
              Place parameter = place(used, used.head().get(i));
              argument.link(parameter);
              argument.takesFrom.add(parameter);
              parameter.takesFrom.add(argument);
            }
          }
        }
        case Clause.Pattern pattern -> read(body, pattern);
      }
    }
  }

  private void read(Body body, Clause.Pattern pattern) {
    Object source = named.get(pattern.source());
    if (parts(source).isEmpty()) {
      Place attribute = place(body, pattern.at(Probe.A));
      entities.add(place(body, pattern.at(Probe.E)));
      entities.add(attribute);
      valued.add(new Valued(attribute, place(body, pattern.at(Probe.V))));
    } else {
      List<Binding> columns = pattern.terms().stream().<Binding>map(Binding.Scalar::new).toList();
      bind(body, new Binding.Each(new Binding.Tuple(columns)), source);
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
    if (call.function().readsDatabase()) {
      int end = name.equals("get-else") ? call.args().size() - 1 : call.args().size();
      call.args().subList(1, end).forEach(term -> entities.add(place(body, term)));
    }
    if (name.equals("get-else")) {
      valued.add(new Valued(place(body, call.args().get(2)), out));
      in.link(place(body, call.args().getLast()));
    } else if (!call.function().readsDatabase()) {
      call.args().forEach(term -> in.link(place(body, term)));
    }
    if (call.binding() != null) {
      List<Place> bound = call.binding().terms().stream().map(term -> place(body, term)).toList();
      bound.forEach(out::link);
      bound.forEach(place -> place.takesFrom.add(out));
      if (name.equals("get-else")) {
        out.takesFrom.add(place(body, call.args().getLast()));
      } else if (!call.function().readsDatabase()) {
        calls.add(
            new Call(
                call.text(), call.args().stream().map(term -> place(body, term)).toList(), out));
      }
    }
    switch (name) {
      case "t->tx" -> numbers.add(in);
      case "tx->t" -> numbers.add(out);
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

  private static List<@Nullable Object> reaching(List<Place> places) {
    List<@Nullable Object> values = new ArrayList<>();
    reached(places).forEach(place -> values.addAll(place.values));
    return values;
  }

  private static Set<Place> reached(List<Place> places) {
    Deque<Step> steps = new ArrayDeque<>();
    places.forEach(place -> steps.add(new Step(place, place)));
    Set<Place> seen = new LinkedHashSet<>();
    Set<Step> taken = new HashSet<>();
    while (!steps.isEmpty()) {
      Step step = steps.remove();
      seen.add(step.to());
      for (Place place : step.onward()) {
        Step next = new Step(step.to(), place);
        // Turning back would lead from a combined value to its other parts.
        if (!place.equals(step.from()) && taken.add(next)) {
          steps.add(next);
        }
      }
    }
    return seen;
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
  static List<?> parts(@Nullable Object value) {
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
