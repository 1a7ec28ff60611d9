package dev.varve.query.reference;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A sound query in the making, with gaps that can be filled in three ways: with what is meant, for
 * the reference; with what a caller would write; and with a mistake that must be refused.
 */
public final class Draft {
  /** A query, and the EDN of its arguments after the database. */
  public record Question(String query, String arguments) {
    @Override
    public String toString() {
      return query + " with " + arguments;
    }
  }

  /**
   * The query with one mistake, which the sound one has put right.
   *
   * @param remedy a regular expression that the refusal must have in it
   */
  public record Mistake(String kind, String remedy, Question question) {}

  private record Gap(String meant, String written, String wrong, String kind, String remedy) {}

  private static final Pattern GAP = Pattern.compile("«(\\d+)»");
  private static final Pattern VARIABLE = Pattern.compile("\\?\\w+");

  private final Random random;
  private final List<Gap> gaps = new ArrayList<>();
  private final List<String> bindings = new ArrayList<>();
  private final List<String> arguments = new ArrayList<>();
  private final List<String> rules = new ArrayList<>();
  private final List<String> clauses = new ArrayList<>();
  private int names;
  String find = "";

  /** Clauses that hold where two branches or members give the total equal amounts, if any can. */
  String clash = "";

  Draft(Random random) {
    this.random = random;
  }

  public Question meant() {
    return question(i -> gaps.get(i).meant);
  }

  /** Returns what is meant, but only for the rows in which a total has two equal amounts. */
  public Optional<Question> clashes() {
    Question all = meant();
    String more = " " + filled(clash, i -> gaps.get(i).meant) + "]";
    return clash.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new Question(all.query.substring(0, all.query.length() - 1) + more, all.arguments));
  }

  public Question written() {
    return question(i -> gaps.get(i).written);
  }

  public List<Mistake> mistakes() {
    List<Mistake> mistakes = new ArrayList<>();
    for (int each = 0; each < gaps.size(); each++) {
      int at = each;
      Gap gap = gaps.get(at);
      if (gap.wrong != null) {
        Question wrong = question(i -> i == at ? gap.wrong : gaps.get(i).written);
        if (!wrong.equals(written())) {
          mistakes.add(new Mistake(gap.kind, gap.remedy, wrong));
        }
      }
    }
    return mistakes;
  }

  String gap(String meant, String written, String wrong, String kind, String remedy) {
    gaps.add(new Gap(meant, written, wrong, kind, remedy));
    return "«" + (gaps.size() - 1) + "»";
  }

  String gap(String meant, String written) {
    return gap(meant, written, null, "", "");
  }

  String remedied(String kind, String wrong, String remedy, String right) {
    return gap(right, right, wrong, kind, remedy);
  }

  String variable() {
    return "?v" + ++names;
  }

  void argument(String binding, String value) {
    bindings.add(binding);
    arguments.add(value);
  }

  void add(String clause) {
    clauses.add(clause);
  }

  /** Returns the variables of some clauses that the query has outside them too. */
  String shared(String text) {
    List<String> outside = variables(bindings + " " + clauses);
    return String.join(" ", variables(text).stream().filter(outside::contains).toList());
  }

  /** Returns a clause that holds where any of the bodies does, as an {@code or} or a rule. */
  String anyOf(String parameters, List<String> bodies) {
    List<String> branches = bodies.stream().map(body -> "(and " + body + ")").toList();
    int form = random.nextInt(4);
    if (form < 2) {
      boolean isPlain =
          form == 0
              && bodies.stream()
                  .allMatch(
                      body -> variables(body).equals(variables(parameters)) && !body.contains("«"));
      return (isPlain ? "(or " : "(or-join [" + parameters + "] ")
          + String.join(" ", branches)
          + ")";
    }
    String call = "(r%d %s)".formatted(++names, parameters);
    bodies.forEach(body -> rule(call, body));
    if (form == 3) {
      rule(call, call + " " + bodies.getFirst());
    }
    return call;
  }

  void rule(String head, String body) {
    rules.add("[" + head + " " + body + "]");
  }

  @SafeVarargs
  final <T> T oneOf(T... choices) {
    return choices[random.nextInt(choices.length)];
  }

  <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  boolean percent(int chance) {
    return random.nextInt(100) < chance;
  }

  private List<String> variables(String text) {
    return VARIABLE
        .matcher(filled(text, i -> gaps.get(i).written))
        .results()
        .map(MatchResult::group)
        .distinct()
        .sorted()
        .toList();
  }

  private Question question(IntFunction<String> filling) {
    String query =
        "[:find %s :in $ %% %s :where %s]"
            .formatted(find, String.join(" ", bindings), String.join(" ", clauses));
    String given = "[" + String.join(" ", rules) + "] " + String.join(" ", arguments);
    return new Question(filled(query, filling), filled(given, filling));
  }

  private static String filled(String text, IntFunction<String> filling) {
    return GAP.matcher(text)
        .replaceAll(gap ->
            Matcher.quoteReplacement(
                filled(filling.apply(Integer.parseInt(gap.group(1))), filling)));
  }
}
