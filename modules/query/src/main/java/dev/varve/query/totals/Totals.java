package dev.varve.query.totals;

import dev.varve.model.Attribute;
import dev.varve.model.Symbol;
import dev.varve.model.VarveException;
import dev.varve.query.ast.Body;
import dev.varve.query.ast.Clause;
import dev.varve.query.ast.Context;
import dev.varve.query.ast.Find;
import dev.varve.query.result.Watch;
import dev.varve.query.value.Term;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a query's totals need. Rows are a set of the variables of {@code :find} and {@code
 * :with}, so a total is right only if those rows and the sources of its values go one to one. A
 * stored value's entity has to be among the variables. The rest is left to a {@link Watch}. Where
 * it is not clear what a value counts for, no row may have two of the widest sources, and none of
 * the narrowest may have two rows.
 */
public final class Totals {
  /**
   * What is known of a query before it is typed.
   *
   * @param written how many of the body's variables the caller can name
   * @param arguments the terms of each
   * @param singles the variables that are given a single value
   */
  public record Query(
      Find find,
      int written,
      List<List<Term>> arguments,
      BitSet singles,
      Context context,
      BiFunction<Symbol, Object, List<Attribute>> attributes) {
    boolean isApart(Term term) {
      return term instanceof Term.Variable variable
          && (singles.get(variable.slot()) || find.variables().contains(variable));
    }

    List<Term.Variable> groups() {
      return find.columns().stream()
          .filter(column -> !(column instanceof Find.Aggregated))
          .map(Find.Column::variable)
          .toList();
    }

    boolean aggregatesSeveral() {
      return find.columns().stream()
              .filter(Find.Aggregated.class::isInstance)
              .map(Find.Column::variable)
              .distinct()
              .count()
          > 1;
    }
  }

  private final Query query;
  private final List<Watch> watches = new ArrayList<>();
  private final Map<Object, Consumer<List<Object>>> givenRows = new HashMap<>();
  private final Map<Find.Aggregated, Trace> lacking = new LinkedHashMap<>();

  /** A use gives one source, so a rule whose narrowest is another is used twice. */
  private final List<Clause> secondUses = new ArrayList<>();

  private Body body;

  public Totals(Query query, Body body) {
    this.query = query;
    this.body = body;
    Set<Term> done = new LinkedHashSet<>();
    for (Find.Column column : query.find().columns()) {
      if (column instanceof Find.Aggregated total
          && total.function().isTotal()
          && done.add(total.variable())) {
        add(total);
      }
    }
  }

  /** Returns the body to run, whose rules also give the sources of their values. */
  public Body body() {
    return new Body(
        body.head(),
        Stream.concat(body.clauses().stream(), secondUses.stream()).toList(),
        body.variables());
  }

  public List<Watch> watches() {
    return List.copyOf(watches);
  }

  /**
   * Returns the check of some given rows once they are converted, or null if no total takes them.
   *
   * @param rows the place of an argument, or the {@link #keyOf} a pattern that reads a list of
   *     tuples
   */
  public @Nullable Consumer<List<Object>> checkOf(Object rows) {
    return givenRows.get(rows);
  }

  /** One rule may read several lists by the same text. */
  public static Object keyOf(Clause.Pattern pattern) {
    return List.of(pattern.source(), pattern.text());
  }

  /** Throws if the text shows that a total would lose values. */
  public void check() {
    for (Map.Entry<Find.Aggregated, Trace> first : lacking.entrySet()) {
      throw VarveException.invalid(loses(first.getKey(), remedy(List.copyOf(lacking.values()))));
    }
  }

  static String loses(Find.Aggregated total, String remedy) {
    return total.text() + " would count equal values once: " + remedy;
  }

  private void add(Find.Aggregated total) {
    // With its own variable in :with, it is the total of the distinct values.
    boolean ofDistinct = query.find().with().contains(total.variable());
    if (ofDistinct && !query.aggregatesSeveral()) {
      return;
    }
    Trace trace = Trace.of(query, body, total, ofDistinct);
    Trace narrowest = trace.isWidened && query.aggregatesSeveral() ? trace.narrowest() : trace;
    body = new Body(body.head(), trace.body().clauses(), narrowest.body().variables());
    if (!narrowest.equals(trace)) {
      secondUses.addAll(narrowest.newUses());
    }
    BitSet head = Term.slots(query.find().variables());
    if (!ofDistinct) {
      trace.givenRows.forEach(
          (rows, columns) -> givenRows.put(rows, Repeats.ofRows(total, columns)));
      if (trace.isLacking()) {
        lacking.put(total, trace);
      }
      BitSet widest = Term.slots(trace.source());
      trace.doubted.forEach(one -> widest.set(one.slot()));
      watch(head, widest, loses(total, remedy(List.of(trace))));
    }
    BitSet source = Term.slots(narrowest.source());
    source.or(Term.slots(query.groups()));
    source.set(total.variable().slot());
    String repeats = total.text() + " would count one value several times";
    if (query.aggregatesSeveral() && (trace.isStored() || !trace.source().isEmpty())) {
      watch(source, head, repeats + ", for the rows of another aggregate: " + alone(total, trace));
    } else if (trace.uneven != null) {
      // A variable of :with that no source needs asks for the value once for each of its own.
      query.find().with().stream()
          .filter(one -> !trace.required.contains(one))
          .forEach(one -> source.set(one.slot()));
      watch(source, head, repeats + ": " + oneEntity(trace.uneven));
    }
  }

  /** A stage's fee for each claim has the same shape as a claim's reserve for each payment. */
  private String alone(Find.Aggregated total, Trace trace) {
    Predicate<Term> fits = term -> !query.groups().contains(term) && !term.equals(total.variable());
    List<String> once = trace.named(fits.and(term -> !trace.doubted.contains(term)));
    Set<String> each = new LinkedHashSet<>(trace.named(fits));
    query.find().variables().stream().filter(fits).forEach(one -> each.add(one.name().text()));
    return "if that is meant, ask for it alone with :with %s. To count it once, ask for it in a query of its own, with %s"
        .formatted(
            String.join(" ", each),
            once.isEmpty() ? "no :with" : ":with " + String.join(" ", once));
  }

  private void watch(BitSet key, BitSet rest, String refusal) {
    BitSet open = (BitSet) rest.clone();
    open.andNot(key);
    open.andNot(query.singles());
    if (!open.isEmpty()) {
      watches.add(new Watch(key, open, query.singles(), refusal));
    }
  }

  private String remedy(List<Trace> traces) {
    Set<String> steps = new LinkedHashSet<>();
    Set<String> with = new LinkedHashSet<>();
    Set<String> readings = new LinkedHashSet<>();
    query.find().with().forEach(one -> with.add(one.name().text()));
    for (Trace trace : traces) {
      if (trace.merging != null && trace.missing.isEmpty()) {
        return oneEntity(trace.merging);
      }
      steps.addAll(trace.steps);
      with.addAll(trace.missing);
      List<String> named = trace.named(term -> !query.isApart(term));
      with.addAll(named);
      if (trace.picked != null) {
        readings.add("to take each given row just once, put " + trace.picked + " in :with");
      }
      List<String> pickers = trace.pickersBeforeDoubts();
      if (trace.isStored() && !pickers.isEmpty()) {
        Set<String> fewer = new LinkedHashSet<>(with);
        fewer.removeAll(
            trace.named(term -> trace.doubted.contains(term) && !trace.required.contains(term)));
        List<String> further =
            with.stream().filter(one -> !fewer.contains(one) && !pickers.contains(one)).toList();
        fewer.addAll(pickers);
        if (!further.isEmpty() || trace.hidesPicker) {
          readings.add(
              "not to count it for each of %s, use :with %s"
                  .formatted(
                      further.isEmpty() ? "a rule's matches" : String.join(" ", further),
                      String.join(" ", fewer)));
        }
      } else if (trace.isUnowned && named.size() > 1) {
        readings.add(
            "to count it for only some of " + String.join(" ", named) + ", put those in :with");
      }
      if (trace.hidesPicker || (trace.missing.isEmpty() && (!trace.recurs || named.isEmpty()))) {
        if (trace.hasHiddenBranches()) {
          readings.add(
              "if branches that overlap mean one value, compute it outside them or let only one match");
        }
        trace
            .unnamed()
            .forEach((name, step) -> {
              steps.add(step);
              with.add(name);
            });
      }
    }
    return (readings.isEmpty() ? "" : String.join("; ", readings) + ". Otherwise ")
        + steps.stream().map(step -> step + ", and ").collect(Collectors.joining())
        + "write :with "
        + String.join(" ", with);
  }

  private static String oneEntity(String clause) {
    return "have "
        + clause
        + " bind one variable to each entity, read the value from that, and put it in :with";
  }
}
