package dev.varve.datomic;

import dev.varve.model.Keyword;
import dev.varve.model.Symbol;
import dev.varve.model.text.Edn;
import dev.varve.model.text.EdnList;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A query with its arguments, which can be put to either system. */
record Question(View view, String query, List<Object> arguments) {
  private static final Pattern EQUALS = Pattern.compile("\\[\\(= ([^)]+)\\)\\]");

  /** An argument that is EDN text: rules, or a pull pattern. */
  record Text(String edn) {}

  /** Gives Datomic's own collection, in which rows may repeat after {@code :with}. */
  Outcome askDatomic(Translator translator) {
    Object[] inputs =
        Stream.concat(Stream.of(view), arguments.stream())
            .map(one ->
                one instanceof Text(String edn) ? translator.read(edn) : translator.toDatomic(one))
            .toArray();
    return Outcome.ofDatomic(() -> {
      Object answer = datomic.Peer.query(translator.read(query), inputs);
      return translator.toVarve(answer instanceof HashSet<?> rows ? new ArrayList<>(rows) : answer);
    });
  }

  Outcome askVarve() {
    Object[] inputs =
        arguments.stream()
            .map(one ->
                one instanceof Text(String edn)
                    ? Edn.parse(edn)
                    : one instanceof View other ? other.varve() : one)
            .toArray();
    try {
      return Outcome.ofVarve(() -> view.varve().query(query, inputs));
    } catch (RuntimeException e) {
      throw new IllegalStateException(e + " in " + this, e);
    }
  }

  /** Writes each {@code =} predicate as a double negation, in which Datomic loses no rows. */
  Question withoutEquals() {
    UnaryOperator<String> restate = edn -> EQUALS.matcher(edn).replaceAll("(not [(!= $1)])");
    return new Question(
        view,
        restate.apply(query),
        Translator.each(
            arguments,
            one -> one instanceof Text(String edn) ? new Text(restate.apply(edn)) : one));
  }

  /**
   * Gives each lookup ref that is an argument in two places of one pattern as the id that Datomic
   * finds for it, since Datomic finds no rows otherwise.
   */
  Question withRepeatsById(Translator translator) {
    List<?> parts = (List<?>) Edn.parse(query);
    // The first input is the view, which is not among the arguments.
    int first = parts.indexOf(Keyword.of("in")) + 2;
    List<Object> others = new ArrayList<>(arguments);
    for (int i = 0; i < others.size(); i++) {
      if (others.get(i) instanceof List<?> name
          && parts.get(first + i) instanceof Symbol(String variable)
          && Pattern.compile("\\[(\\$\\w* )?(" + Pattern.quote(variable) + ") \\S+ \\2[ \\]]")
              .matcher(query)
              .find()
          && Outcome.ofDatomic(() -> view.datomic().entid(translator.toDatomic(name))).answer()
              instanceof Long id) {
        others.set(i, id);
      }
    }
    return new Question(view, query, others);
  }

  /** Returns the same question with every list of clauses, branches and rules in another order. */
  Question shuffled(Dice dice) {
    List<?> parts = (List<?>) Edn.parse(query);
    int where = parts.indexOf(Keyword.of("where"));
    List<Object> others =
        Translator.each(
            arguments,
            one ->
                one instanceof Text(String edn) && edn.startsWith("[[(")
                    ? new Text(
                        Edn.print(
                            dice.shuffled(
                                Translator.each(
                                    (List<?>) Edn.parse(edn),
                                    rule -> shuffleFrom(1, (List<?>) rule, dice)))))
                    : one);
    return new Question(view, Edn.print(shuffleFrom(where + 1, parts, dice)), others);
  }

  @Override
  public String toString() {
    return query + " " + view + " " + Answers.text(arguments);
  }

  private static List<Object> shuffleFrom(int from, List<?> forms, Dice dice) {
    List<Object> shuffled = new ArrayList<>(forms.subList(0, from));
    for (Object form : dice.shuffled(forms.subList(from, forms.size()))) {
      if (form instanceof EdnList list) {
        int head = list.getFirst().toString().startsWith("$") ? 1 : 0;
        shuffled.add(
            switch (list.get(head).toString()) {
              case "not", "or", "and" -> new EdnList(shuffleFrom(head + 1, list, dice));
              case "not-join", "or-join" -> new EdnList(shuffleFrom(head + 2, list, dice));
              default -> list;
            });
      } else {
        shuffled.add(form);
      }
    }
    return shuffled;
  }
}
