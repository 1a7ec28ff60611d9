package dev.varve.query.parse;

import dev.varve.db.pull.PullPattern;
import dev.varve.model.Keyword;
import dev.varve.model.Symbol;
import dev.varve.model.VarveException;
import dev.varve.model.text.Edn;
import dev.varve.query.ast.Binding;
import dev.varve.query.ast.Body;
import dev.varve.query.ast.Find;
import dev.varve.query.ast.Rule;
import dev.varve.query.ast.Syntax;
import dev.varve.query.typing.Program;
import dev.varve.query.value.Aggregate;
import dev.varve.query.value.Inputs;
import dev.varve.query.value.Term;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses a query, written as a vector or as a map.
 *
 * <pre>
 * query    = :find find (:keys | :strs | :syms name+)? (:with variable+)? (:in input+)? (:where clause*)?
 *            (:order-by order+)? (:offset n)? (:limit n)?
 * find     = element+ | element . | [ element ... ] | [ element+ ]
 * element  = variable | (pull source? variable pattern) | (aggregate n? variable)
 * input    = source | % | pattern-name | binding
 * order    = element | [ element (:asc | :desc) ]
 * </pre>
 */
public final class QueryParser {
  private static final List<String> SECTIONS =
      List.of("find", "keys", "strs", "syms", "with", "in", "where", "order-by", "offset", "limit");

  private static final Pattern STARTS_WITH_A_WORD = Pattern.compile("\\A\\s*:?\\p{L}");

  private final Map<String, List<@Nullable Object>> sections = new HashMap<>();

  public QueryParser(Object textOrData) {
    // Text such as SQL gets the advice below, which helps more than an error about EDN.
    boolean isProse = textOrData instanceof String text && STARTS_WITH_A_WORD.matcher(text).find();
    Object query = isProse ? null : Syntax.read(textOrData);
    if (query instanceof Map<?, ?> map) {
      map.forEach((key, value) ->
          open(key)
              .addAll(value instanceof List<?> forms ? forms : Collections.singletonList(value)));
    } else if (query instanceof List<?> forms
        && !forms.isEmpty()
        && forms.getFirst() instanceof Keyword) {
      List<@Nullable Object> section = new ArrayList<>();
      for (Object form : forms) {
        if (form instanceof Keyword && !isDirection(form)) {
          section = open(form);
        } else {
          section.add(form);
        }
      }
    }
    if (section("find").isEmpty()) {
      throw VarveException.invalid(
          "a query is a vector that starts with :find and what to find, such as [:find ?c :where [?c :claim/number]]");
    }
  }

  /** Returns the forms of {@code :in}. */
  public List<@Nullable Object> inputs() {
    return sections.containsKey("in") ? section("in") : Arrays.asList(Syntax.DEFAULT_SOURCE);
  }

  public Program parse(@Nullable Object rules) {
    RuleSet ruleSet = new RuleSet(rules);
    ClauseParser parser = new ClauseParser(ruleSet, Syntax.DEFAULT_SOURCE);
    List<Program.Input> inputs = new ArrayList<>();
    BitSet bound = new BitSet();
    for (Object form : inputs()) {
      boolean named = form instanceof Symbol && !Syntax.isVariable(form) && !Syntax.is(form, "_");
      Binding binding = named ? null : Syntax.at(":in", () -> parser.binding(form));
      inputs.add(new Program.Input(new Symbol(Edn.print(form)), binding));
      if (binding != null) {
        bound.or(Term.slots(binding.terms()));
      }
    }
    Find find = find(parser);
    Body body = parser.body(find.variables(), section("where"));
    Set<Rule> used = Rule.reachableFrom(body.clauses());
    RuleSet.checkStratified(used);
    String obstacle = body.obstacle(bound);
    if (obstacle != null) {
      throw VarveException.invalid(obstacle);
    }
    return new Program(
        find,
        List.copyOf(inputs),
        body,
        Inliner.flatten(body),
        bound,
        used,
        new AtomicReference<>());
  }

  private Find find(ClauseParser parser) {
    List<?> forms = section("find");
    Find.Shape shape = Find.Shape.RELATION;
    if (forms.size() == 2 && Syntax.is(forms.getLast(), ".")) {
      shape = Find.Shape.SCALAR;
      forms = forms.subList(0, 1);
    } else if (forms.size() == 1
        && forms.getFirst() instanceof List<?> inner
        && !inner.isEmpty()
        && !isCall(inner)) {
      boolean collection = inner.size() == 2 && Syntax.is(inner.getLast(), "...");
      shape = collection ? Find.Shape.COLLECTION : Find.Shape.TUPLE;
      forms = collection ? inner.subList(0, 1) : inner;
    }
    List<Find.Column> columns =
        forms.stream().map(form -> Syntax.at(":find", () -> column(parser, form))).toList();
    List<Term.Variable> with =
        new ArrayList<>(
            section("with").stream()
                .map(form -> Syntax.at(":with", () -> parser.variable(form)))
                .toList());
    List<Find.Order> order = Syntax.at(":order-by", () -> order(parser, columns, with));
    return new Find(
        shape,
        columns,
        List.copyOf(with),
        keys(shape, columns.size()),
        order,
        number("offset", 0),
        number("limit", Long.MAX_VALUE));
  }

  private static Find.Column column(ClauseParser parser, @Nullable Object form) {
    if (!(form instanceof List<?> call && isCall(call))) {
      return new Find.Plain(parser.variable(form));
    }
    String name = String.valueOf(call.getFirst());
    if (!name.equals("pull")) {
      Aggregate function = Syntax.at(Edn.print(form), () -> Aggregate.named(name, call.size() - 1));
      return new Find.Aggregated(
          parser.variable(call.getLast()),
          function,
          call.size() == 3 ? call.get(1) : null,
          Edn.print(form));
    }
    boolean named = call.size() == 4 && Syntax.isSource(call.get(1));
    Object pattern = call.getLast();
    if ((call.size() != 3 && !named) || pattern == null) {
      throw Syntax.bad(form, "write it as (pull ?e pattern)");
    }
    Symbol source = named ? (Symbol) Objects.requireNonNull(call.get(1)) : Syntax.DEFAULT_SOURCE;
    return new Find.Pulled(
        parser.variable(call.get(call.size() - 2)),
        source,
        pattern instanceof Symbol ? pattern : PullPattern.parse(pattern));
  }

  /**
   * A variable that is not a column joins {@code with}, so a row appears once for each of its
   * values.
   */
  private List<Find.Order> order(
      ClauseParser parser, List<Find.Column> columns, List<Term.Variable> with) {
    List<Find.Order> order = new ArrayList<>();
    for (Object form : flatOrder(section("order-by"))) {
      if (isDirection(form) && !order.isEmpty()) {
        order.add(new Find.Order(order.removeLast().position(), Keyword.of("desc").equals(form)));
        continue;
      }
      Find.Column wanted = column(parser, form);
      int position = columns.indexOf(wanted);
      for (int i = 0; position < 0 && i < columns.size(); i++) {
        if (wanted instanceof Find.Plain
            && columns.get(i) instanceof Find.Pulled pulled
            && pulled.variable().equals(wanted.variable())) {
          position = i;
        }
      }
      if (position < 0) {
        if (!(wanted instanceof Find.Plain)
            || columns.stream().anyMatch(Find.Aggregated.class::isInstance)) {
          throw Syntax.bad(form, "it is not in :find");
        }
        position = columns.size() + with.size();
        with.add(wanted.variable());
      }
      order.add(new Find.Order(position, false));
    }
    return List.copyOf(order);
  }

  private static List<@Nullable Object> flatOrder(List<?> forms) {
    List<@Nullable Object> flat = new ArrayList<>();
    for (Object form : forms) {
      if (form instanceof List<?> inner && !isCall(inner)) {
        flat.addAll(flatOrder(inner));
      } else {
        flat.add(form);
      }
    }
    return flat;
  }

  private List<Object> keys(Find.Shape shape, int columns) {
    List<Object> keys = new ArrayList<>();
    for (String kind : List.of("keys", "strs", "syms")) {
      for (Object form : section(kind)) {
        if (!(form instanceof Symbol(String name))) {
          throw Syntax.bad(form, ":" + kind + " takes plain names");
        }
        keys.add(kind.equals("keys") ? Keyword.of(name) : kind.equals("strs") ? name : form);
      }
    }
    if (!keys.isEmpty()
        && (keys.size() != columns
            || Set.copyOf(keys).size() != columns
            || shape == Find.Shape.SCALAR
            || shape == Find.Shape.COLLECTION)) {
      throw VarveException.invalid(
          ":keys needs rows of elements, and a different name for each of the "
              + columns
              + " in :find");
    }
    return List.copyOf(keys);
  }

  private long number(String name, long otherwise) {
    if (!sections.containsKey(name)) {
      return otherwise;
    }
    if (section(name).size() == 1
        && Inputs.normal(section(name).getFirst(), 0) instanceof Long number
        && number >= 0) {
      return number;
    }
    throw VarveException.invalid(":" + name + " takes one whole number, 0 or more");
  }

  private List<@Nullable Object> open(@Nullable Object key) {
    if (!(key instanceof Keyword(String name)) || !SECTIONS.contains(name)) {
      throw Syntax.bad(key, "a query has no such part, only :" + String.join(", :", SECTIONS));
    }
    if (sections.putIfAbsent(name, new ArrayList<>()) != null) {
      throw Syntax.bad(key, "it appears twice");
    }
    return section(name);
  }

  private List<@Nullable Object> section(String name) {
    return sections.getOrDefault(name, new ArrayList<>());
  }

  private static boolean isDirection(@Nullable Object form) {
    return form instanceof Keyword(String text) && (text.equals("asc") || text.equals("desc"));
  }

  private static boolean isCall(List<?> form) {
    return !form.isEmpty()
        && form.getFirst() instanceof Symbol
        && !Syntax.isVariable(form.getFirst());
  }
}
