package dev.varve.datomic;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * Asks Datomic for the answer that Varve has to give. Three aggregates differ on purpose, so their
 * columns, and no others, are worked out from the values that Datomic finds for each group.
 *
 * @param elements those of {@code :find}
 */
record Reference(Translator translator, Draft draft, List<String> elements) {
  private static final String MEDIAN = "(median ";

  Outcome ask(Question question, String form) {
    View view = question.view();
    String query = question.query().replace(MEDIAN, "(clojure.core/vec ");
    for (String element : elements) {
      if (isMeanOfDecimals(element)) {
        query = query.replace(element, element.replace("(avg ", "(clojure.core/vec "));
      }
    }
    UnaryOperator<Object> value = one -> column(view, 0, one);
    return new Question(view, query, question.arguments())
        .askDatomic(translator)
        .map(answer ->
            answer == null
                ? null
                : switch (form) {
                  case "scalar" -> value.apply(answer);
                  case "tuple" -> row(view, answer);
                  case "collection" -> Translator.each((Collection<?>) answer, value);
                  default -> Translator.each((Collection<?>) answer, one -> row(view, one));
                });
  }

  private Object row(View view, Object row) {
    if (row instanceof Map<?, ?> keyed) {
      Map<Object, Object> columns = new LinkedHashMap<>();
      keyed.forEach((key, value) -> {
        int index = Integer.parseInt(key.toString().replaceAll("\\D", ""));
        columns.put(key, column(view, index, value));
      });
      return columns;
    }
    List<Object> columns = new ArrayList<>();
    ((List<?>) row).forEach(value -> columns.add(column(view, columns.size(), value)));
    return columns;
  }

  private Object column(View view, int index, Object value) {
    String element = elements.get(index);
    if (element.startsWith(MEDIAN)) {
      return median((List<?>) value);
    }
    if (isMeanOfDecimals(element)) {
      List<?> values = (List<?>) value;
      return values.stream()
          .map(BigDecimal.class::cast)
          .reduce(BigDecimal.ZERO, BigDecimal::add)
          .divide(BigDecimal.valueOf(values.size()), MathContext.DECIMAL128);
    }
    // Datomic collects the names that were given, and Varve their entities.
    return draft.variables.stream()
            .anyMatch(one -> namesEntities(one) && element.equals("(distinct " + one.name() + ")"))
        ? new LinkedHashSet<>(Translator.each((Collection<?>) value, name -> entity(view, name)))
        : value;
  }

  /** Datomic's own is a double. */
  private boolean isMeanOfDecimals(String element) {
    return draft.variables.stream()
        .anyMatch(one -> one.type().equals("bigdec") && element.equals("(avg " + one.name() + ")"));
  }

  private boolean namesEntities(Draft.Variable variable) {
    return variable.type().equals("mixed")
        && (draft.inputs.containsKey(variable.name())
            || draft.inputs.containsKey("[" + variable.name() + " ...]"));
  }

  private Object entity(View view, Object name) {
    return translator.toVarve(view.datomic().entid(translator.toDatomic(name)));
  }

  /** Datomic's own drops the half. */
  private static Object median(List<?> values) {
    long[] sorted = values.stream().mapToLong(Long.class::cast).sorted().toArray();
    long sum = Math.addExact(sorted[(sorted.length - 1) / 2], sorted[sorted.length / 2]);
    return sum % 2 == 0 ? (Object) (sum / 2) : (Object) (sum / 2.0);
  }
}
