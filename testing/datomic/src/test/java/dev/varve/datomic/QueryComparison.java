package dev.varve.datomic;

import dev.varve.datomic.Draft.Variable;
import dev.varve.model.text.Edn;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Grows a query clause by clause, and puts each stage to both: with every variable in {@code
 * :find}, and again with other elements in another form. Datomic alone guides the growth: a clause
 * that empties its answer is compared and then usually dropped, so Varve has no say in what it is
 * asked.
 */
final class QueryComparison {
  static final String QUERIES = "queries";
  private static final int MAX_ROWS = 600;
  private static final Pattern REMEDY =
      Pattern.compile("(?:once:|Otherwise) write (:with[ ?\\w]+)");
  private static final Pattern VARIABLE = Pattern.compile("\\?\\w+");
  private static final Pattern ALONE =
      Pattern.compile(
          "(\\(\\w+ \\S+\\)) would .* alone with (:with[ ?\\w]+)\\. .* of its own, with (?:no :with|(:with[ ?\\w]+))");
  private static final Pattern ALIKE =
      Pattern.compile("\\(\\w+ (\\S+)\\) would .* two (given rows|members) are alike");
  private static final Pattern GROUND = Pattern.compile("\\[\\(ground (.*)\\) \\[");
  private static final Pattern MEMBERS = Pattern.compile("\\((vector|\\S*split) .*\\.\\.\\.]]");

  private final Dice dice;
  private final Translator translator;
  private final View view;
  private final Report report;
  private final String origin;
  private final Set<String> asked;
  private Draft draft = new Draft();
  private List<?> rows = List.of();

  /** Adds to {@code asked}, so that a question which comes up twice is counted once. */
  QueryComparison(
      Dice dice,
      Translator translator,
      View view,
      Report report,
      String origin,
      Set<String> asked) {
    this.asked = asked;
    this.dice = dice;
    this.translator = translator;
    this.view = view;
    this.report = report;
    this.origin = origin;
  }

  void run(View other) {
    AtomicInteger names = new AtomicInteger();
    int wanted = 2 + dice.below(6);
    for (int tries = 0; wanted > 0 && (tries < 16 || draft.variables.isEmpty()); tries++) {
      Draft longer = draft.copy();
      if (!new ClauseGenerator(dice, view, other, longer, anyRow(), names).extend()
          || longer.variables.isEmpty()
          || longer.tripsDatomic()) {
        continue;
      }
      Question whole = longer.ask(view, names(longer.variables));
      Outcome all = whole.askDatomic(translator);
      List<?> found = all.refused() ? List.of() : (List<?>) all.answer();
      if (found.size() > MAX_ROWS) {
        continue;
      }
      UnaryOperator<Object> bag = answer -> new Answers.Bag((Collection<?>) answer);
      Outcome varve = whole.askVarve();
      judge(
          whole,
          all.map(bag),
          varve.map(bag),
          restate -> restate.apply(whole).askDatomic(translator).map(bag));
      finish(whole, varve, longer.features, "relation", !found.isEmpty());
      if (!found.isEmpty() || dice.percent(10)) {
        draft = longer;
        rows = found;
        wanted = found.isEmpty() ? 0 : wanted - 1;
        compareAnotherFind();
        draft = longer;
      }
    }
  }

  private Map<Variable, Object> anyRow() {
    Map<Variable, Object> row = new HashMap<>();
    // Datomic's order of rows follows hash codes, which may differ from run to run.
    List<?> values =
        (List<?>)
            dice.pick(
                rows.stream()
                    .map(one -> Map.entry(one.toString(), one))
                    .sorted(Map.Entry.comparingByKey())
                    .map(Map.Entry::getValue)
                    .toList());
    for (int i = 0; values != null && i < values.size(); i++) {
      row.put(draft.variables.get(i), values.get(i));
    }
    return row;
  }

  private void compareAnotherFind() {
    draft = draft.copy();
    List<Variable> shuffled = dice.shuffled(draft.variables);
    String form = dice.oneOf("relation", "relation", "collection", "scalar", "tuple", "keys");
    int width =
        form.equals("collection") || form.equals("scalar")
            ? 1
            : 1 + dice.below(Math.min(4, shuffled.size()));
    boolean aggregates = dice.percent(40);
    List<String> elements =
        shuffled.subList(0, width).stream()
            .map(one ->
                aggregates && (one.type().equals("mixed") || dice.percent(65))
                    ? aggregate(one)
                    : plainOrPulled(one))
            .toList();
    String find = String.join(" ", elements);
    String with =
        width < shuffled.size() && dice.percent(aggregates ? 60 : 8)
            ? " :with "
                + names(shuffled.subList(width, width + 1 + dice.below(shuffled.size() - width)))
            : "";
    String keys =
        IntStream.range(0, width)
            .mapToObj(i -> "k" + i)
            .collect(Collectors.joining(" ", dice.oneOf(" :keys ", " :strs ", " :syms "), ""));
    Question question =
        draft.ask(
            view,
            switch (form) {
                  case "collection" -> "[" + find + " ...]";
                  case "scalar" -> find + " .";
                  case "tuple" -> "[" + find + "]";
                  case "keys" -> find + keys;
                  default -> find;
                }
                + with);

    Reference reference = new Reference(translator, draft, elements);
    Outcome datomic = reference.ask(question, form);
    Outcome varve = question.askVarve();
    boolean single = form.equals("scalar") || form.equals("tuple");
    UnaryOperator<Object> comparable =
        answer -> Answers.unordered(single ? answer : new Answers.Bag((Collection<?>) answer));
    Outcome ours = varve.map(comparable);
    Question everyRow = draft.ask(view, find + with);
    BiFunction<Outcome, Question, Outcome> closest =
        (first, all) ->
            single && !first.refused() && !ours.refused() && !same(first.map(comparable), ours)
                ? findRow(reference.ask(all, "relation"), form, comparable, ours)
                    .orElse(first.map(comparable))
                : first.map(comparable);
    judge(
        question,
        closest.apply(datomic, everyRow),
        ours,
        restate ->
            closest.apply(reference.ask(restate.apply(question), form), restate.apply(everyRow)));
    if (!with.isEmpty()) {
      draft.features.add(":with");
    }
    finish(question, varve, draft.features, form, !datomic.refused() && !rows.isEmpty());
    followRemedy(elements, with, varve);
  }

  /**
   * A total that Varve refused has to run in each way that the refusal gave, and one of those has
   * to keep all the rows that were asked for.
   */
  private void followRemedy(List<String> elements, String first, Outcome refused) {
    Matcher with = REMEDY.matcher(refused.refused() ? refused.refusal() : "");
    Matcher alone = ALONE.matcher(refused.refused() ? refused.refusal() : "");
    if (with.find()) {
      requireRows(elements, first, elements + with.group(1), refused);
      compareRemedied(elements, with.group(1));
    } else if (alone.find()) {
      List<String> own =
          elements.stream()
              .filter(one ->
                  one.equals(alone.group(1)) || one.startsWith("?") || one.startsWith("(pull"))
              .toList();
      String once = Objects.requireNonNullElse(alone.group(3), "");
      if (rowsOf(elements + first + once) <= rowsOf(own + once)) {
        report.mismatch(
            origin + " " + draft.ask(view, String.join(" ", elements) + " " + first),
            "(no value repeats)",
            refused);
      }
      compareRemedied(own, once);
      requireRows(elements, first, own + alone.group(2), refused);
      compareRemedied(own, alone.group(2));
      List<String> others = elements.stream().filter(one -> !one.equals(alone.group(1))).toList();
      List<String> rest = new ArrayList<>(variables(elements + first + once));
      rest.removeAll(variables(others.toString()));
      compareRemedied(others, rest.isEmpty() ? "" : ":with " + String.join(" ", rest), true);
    }
  }

  private void requireRows(List<String> elements, String first, String advised, Outcome refused) {
    if (!variables(advised).containsAll(variables(elements + first))) {
      report.mismatch(
          origin + " " + draft.ask(view, String.join(" ", elements) + " " + first),
          "(advice that drops no variable)",
          refused);
    }
  }

  private static List<String> variables(String text) {
    return VARIABLE.matcher(text).results().map(MatchResult::group).distinct().toList();
  }

  /** Tells whether the query is given two rows that start alike, or may make two such members. */
  private boolean mayRepeat(String what) {
    if (what.equals("members")) {
      return Stream.concat(draft.clauses.stream(), draft.rules.stream())
          .anyMatch(MEMBERS.asPredicate());
    }
    return Stream.concat(
            draft.inputs.values().stream(),
            draft.clauses.stream()
                .flatMap(one -> GROUND.matcher(one).results())
                .map(one -> Edn.parse(one.group(1))))
        .anyMatch(given ->
            given instanceof Collection<?> all
                && all.stream()
                        .map(row -> row instanceof List<?> cells ? cells.getFirst() : row)
                        .map(one ->
                            one instanceof BigDecimal number ? number.stripTrailingZeros() : one)
                        .distinct()
                        .count()
                    < all.size());
  }

  /** Returns how many rows Datomic has of the variables in a text. */
  private int rowsOf(String text) {
    List<String> variables = variables(text);
    Question question =
        draft.ask(view, String.join(" ", variables)).withRepeatsById(translator).withoutEquals();
    Outcome rows = new Reference(translator, draft, variables).ask(question, "relation");
    return rows.refused() ? 0 : ((Collection<?>) rows.answer()).size();
  }

  private void compareRemedied(List<String> elements, String with) {
    compareRemedied(elements, with, false);
  }

  /** Takes whether it is what is left of the query, whose totals have had no remedy yet. */
  private void compareRemedied(List<String> elements, String with, boolean isRest) {
    Reference reference = new Reference(translator, draft, elements);
    Question question = draft.ask(view, String.join(" ", elements) + " " + with);
    UnaryOperator<Object> bag =
        answer -> Answers.unordered(new Answers.Bag((Collection<?>) answer));
    Outcome varve = question.askVarve().map(bag);
    String refusal = varve.refused() ? varve.refusal() : "";
    Matcher alike = ALIKE.matcher(refusal);
    if (ALONE.matcher(refusal).find() || (isRest && REMEDY.matcher(refusal).find())) {
      followRemedy(elements, with, varve);
    } else if (alike.find()
        && mayRepeat(alike.group(2))
        && !variables(with).contains(alike.group(1))) {
      // Datomic takes equal rows once, which is what this asks for.
      compareRemedied(elements, (with.isBlank() ? ":with" : with) + " " + alike.group(1), isRest);
    } else if (varve.refused()) {
      report.mismatch(origin + " with its remedy " + question, "(an answer)", varve);
    } else {
      judge(
          question,
          reference.ask(question, "relation").map(bag),
          varve,
          restate -> reference.ask(restate.apply(question), "relation").map(bag));
    }
    report.count("totals with the remedy of their refusal", !rows.isEmpty());
  }

  /** Either may give any one row, so Varve's has to be among all of Datomic's. */
  private Optional<Outcome> findRow(
      Outcome all, String form, UnaryOperator<Object> comparable, Outcome varve) {
    if (all.refused()) {
      return Optional.of(all);
    }
    Optional<Outcome> found =
        ((List<?>) all.answer())
            .stream()
                .map(row ->
                    new Outcome(form.equals("scalar") ? ((List<?>) row).getFirst() : row, null)
                        .map(comparable))
                .filter(row -> same(row, varve))
                .findFirst();
    found.ifPresent(_ -> report.difference(Difference.ANY_ROW));
    return found;
  }

  /** Excuses rows that Datomic loses only if it gives Varve's answer to a plainer query. */
  private void judge(
      Question question,
      Outcome datomic,
      Outcome varve,
      Function<UnaryOperator<Question>, Outcome> askAgain) {
    Outcome reference = datomic;
    for (Map.Entry<Difference, UnaryOperator<Question>> plainer :
        List.<Map.Entry<Difference, UnaryOperator<Question>>>of(
            Map.entry(Difference.EQUALS_LOSES_ROWS, Question::withoutEquals),
            Map.entry(
                Difference.NAME_IN_A_REPEATED_VARIABLE,
                one -> one.withRepeatsById(translator).withoutEquals()))) {
      if (!datomic.refused() && !varve.refused() && !same(reference, varve)) {
        Outcome again = askAgain.apply(plainer.getValue());
        if (!again.refused() && same(again, varve)) {
          report.difference(plainer.getKey());
          reference = again;
        }
      }
    }
    report.judge(origin + " " + question, reference, varve);
  }

  /** Requires the identical answer from the clauses in another order, and counts the query. */
  private void finish(
      Question question, Outcome varve, Set<String> features, String form, boolean nonEmpty) {
    Question reordered = question.shuffled(dice);
    Outcome again = reordered.askVarve();
    if (varve.refused() != again.refused()
        || !Edn.print(varve.answer()).equals(Edn.print(again.answer()))) {
      report.mismatch(
          origin + " in another order " + reordered, "(Varve as written) " + varve, again);
    }
    if (asked.add(question.toString())) {
      report.count(QUERIES, nonEmpty);
      Stream.concat(features.stream(), Stream.of("find " + form, "view " + view.kind()))
          .forEach(feature -> report.count("query: " + feature, nonEmpty));
    }
  }

  private static boolean same(Outcome datomic, Outcome varve) {
    return datomic.toString().equals(varve.toString())
        || !Difference.explain(datomic, varve).isEmpty();
  }

  private String aggregate(Variable variable) {
    List<String> functions = new ArrayList<>(List.of("count", "count-distinct", "distinct"));
    if (column(variable).noneMatch(Objects::isNull) && Calls.fits(variable.type(), "ordered")) {
      functions.addAll(List.of("min", "max", "min 2", "max 3"));
    }
    if (Calls.fits(variable.type(), "number")) {
      functions.addAll(List.of("sum", "sum", "avg", "variance", "stddev"));
    }
    if (variable.type().equals("long")) {
      functions.add("median");
    }
    String function = dice.pick(functions);
    draft.features.add("aggregate " + function.replaceAll("\\d", "n"));
    return "(%s %s)".formatted(function, variable.name());
  }

  /**
   * Entities with no facts are left to {@link ReadComparison}, which knows what each pull is of.
   */
  private String plainOrPulled(Variable variable) {
    if (!variable.type().equals("ref")
        || view.isHistory()
        || dice.percent(55)
        || !column(variable).distinct().allMatch(view::hasFacts)) {
      return variable.name();
    }
    String pattern = new PullGenerator(dice, view, draft.features).pattern();
    if (dice.percent(20)) {
      String name = "pattern" + draft.inputs.size();
      draft.inputs.put(name, new Question.Text("[ " + pattern.substring(1)));
      draft.features.add("pull pattern as an argument");
      pattern = name;
    }
    draft.features.add("pull");
    return "(pull %s%s %s)".formatted(dice.percent(15) ? "$ " : "", variable.name(), pattern);
  }

  private Stream<Object> column(Variable variable) {
    return rows.stream().map(row -> ((List<?>) row).get(draft.variables.indexOf(variable)));
  }

  private static String names(List<Variable> variables) {
    return variables.stream().map(Variable::name).collect(Collectors.joining(" "));
  }
}
