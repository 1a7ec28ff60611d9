package dev.varve.datomic;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;

/** A query in the making: its inputs, and clauses in an order that Datomic can run. */
final class Draft {
  /**
   * A bound variable.
   *
   * @param type a value type's label, {@code tx}, or {@code mixed} if it can only be shown
   */
  record Variable(String name, String type) {}

  private static final Pattern REPEAT = Pattern.compile("(\\?v\\d+) (\\S+ )?\\1\\b");

  private static final Pattern EQUALS = Pattern.compile("\\[\\(= (\\S+) ([^)]+)\\)\\]");
  private static final Pattern BLANK = Pattern.compile("\\b_\\b");
  private static final Pattern BLANK_BINDING = Pattern.compile("\\) \\[[^\\]]*_");

  final List<Variable> variables = new ArrayList<>();
  final List<String> clauses = new ArrayList<>();
  final List<String> rules = new ArrayList<>();
  final Map<String, Object> inputs = new LinkedHashMap<>();
  final Set<String> features = new TreeSet<>();

  /** The terms in the value position of a pattern that can match one entity several times. */
  final Set<String> manyValued = new TreeSet<>();

  Draft copy() {
    Draft copy = new Draft();
    copy.variables.addAll(variables);
    copy.clauses.addAll(clauses);
    copy.rules.addAll(rules);
    copy.inputs.putAll(inputs);
    copy.features.addAll(features);
    copy.manyValued.addAll(manyValued);
    return copy;
  }

  /** Tells whether this meets a fault in Datomic. {@code differences.txt} pins each of them. */
  boolean tripsDatomic() {
    String text = clauses.toString();
    String given =
        inputs.keySet()
            + clauses.stream().filter(clause -> clause.startsWith("[(ground")).toList().toString();
    boolean losesFalse = REPEAT.matcher(text).find() && text.contains(" false");
    boolean joinsBlanks =
        BLANK_BINDING.matcher(text).find() && BLANK.matcher(text).results().count() > 1;
    boolean stopsAtFirstValue =
        EQUALS
                .matcher(text)
                .results()
                .anyMatch(equals ->
                    manyValued.contains(equals.group(1)) || manyValued.contains(equals.group(2)))
            || REPEAT
                .matcher(text)
                .results()
                .anyMatch(repeat ->
                    given.contains(repeat.group(1)) || text.contains("(= " + repeat.group(1)));
    return losesFalse || joinsBlanks || stopsAtFirstValue;
  }

  /** Returns the query with the given elements of {@code :find} and the parts that follow them. */
  Question ask(View view, String find) {
    Map<String, Object> all = new LinkedHashMap<>(inputs);
    if (!rules.isEmpty()) {
      all.put("%", new Question.Text("[" + String.join(" ", rules) + "]"));
    }
    String in =
        all.isEmpty() && !(find + clauses).contains("$")
            ? ""
            : " :in $ " + String.join(" ", all.keySet());
    return new Question(
        view,
        "[:find " + find + in + " :where " + String.join(" ", clauses) + "]",
        new ArrayList<>(all.values()));
  }
}
