package dev.varve.query.reference;

import dev.varve.model.Keyword;
import dev.varve.model.Symbol;
import dev.varve.model.text.Edn;
import dev.varve.model.text.EdnList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Datalog by nested loops, in the order written. It checks no types and converts nothing, so each
 * input must be the very value that is meant, with an entity written as {@code E12}.
 */
public final class Reference {
  /** Deeper than any path in the facts, so that cutting a recursion here loses nothing. */
  private static final int DEEPEST = 5;

  private final Facts facts;
  private final Functions functions;
  private final Map<Object, Object> named = new HashMap<>();

  private Reference(Facts facts) {
    this.facts = facts;
    this.functions = new Functions(facts);
  }

  /** Returns the rows of a query whose first input is {@code $}, which takes no argument. */
  public static List<List<Object>> rows(Facts facts, String query, String arguments) {
    return new Reference(facts).rows((List<?>) Edn.parse(query), Edn.parseAll(arguments));
  }

  /** Writes part of an answer without the scale of its decimals or the order of its sets. */
  public static String text(Object value) {
    return switch (value) {
      case null -> "nil";
      case List<?> items -> items.stream().map(Reference::text).toList().toString();
      case Set<?> items -> "#" + items.stream().map(Reference::text).sorted().toList();
      default -> Edn.print(Functions.plain(value));
    };
  }

  private List<List<Object>> rows(List<?> query, List<Object> arguments) {
    Stream<Map<Object, Object>> rows = Stream.of(Map.of());
    for (int i = 0; i < arguments.size(); i++) {
      Object binding = part(query, "in").get(i + 1);
      Object argument = arguments.get(i);
      if (binding.toString().matches("[$%].*")) {
        named.put(binding, argument);
      } else {
        rows = rows.flatMap(row -> bind(row, binding, value(argument, row)));
      }
    }
    List<?> find = part(query, "find");
    List<Object> columns =
        Stream.concat(find.stream(), part(query, "with").stream())
            .map(one -> one instanceof List<?> call ? call.get(1) : one)
            .collect(Collectors.toList());
    // A total counts each entity's amount, whatever :with says, unless that asks for distinct
    // values.
    List<?> summed =
        find.stream()
            .filter(one -> one.toString().startsWith("[sum,"))
            .map(one -> ((List<?>) one).get(1))
            .filter(one -> !part(query, "with").contains(one))
            .toList();
    List<Integer> plain =
        IntStream.range(0, find.size()).filter(i -> !isAggregate(find.get(i))).boxed().toList();
    List<List<Object>> tuples =
        all(rows, part(query, "where"), 0)
            .map(row ->
                Stream.concat(
                        columns.stream().map(one -> Functions.plain(row.get(one))),
                        summed.stream().map(one -> Functions.from(row.get(one))))
                    .toList())
            .distinct()
            .toList();
    Collection<List<List<Object>>> groups =
        plain.size() == find.size()
            ? tuples.stream().map(List::of).toList()
            : tuples.stream()
                .collect(Collectors.groupingBy(row -> plain.stream().map(row::get).toList()))
                .values();
    return groups.stream()
        .map(group ->
            IntStream.range(0, find.size())
                .mapToObj(i ->
                    functions.column(find.get(i), group.stream().map(row -> row.get(i)).toList()))
                .toList())
        .toList();
  }

  private static boolean isAggregate(Object element) {
    return element instanceof List<?> call && !call.getFirst().toString().equals("pull");
  }

  private static List<?> part(List<?> query, String name) {
    return query.stream()
        .dropWhile(one -> !one.equals(new Keyword(name)))
        .skip(1)
        .takeWhile(one -> !(one instanceof Keyword))
        .toList();
  }

  private Stream<Map<Object, Object>> all(
      Stream<Map<Object, Object>> rows, List<?> clauses, int depth) {
    for (Object clause : clauses) {
      rows = rows.flatMap(row -> one(row, (List<?>) clause, depth)).distinct();
    }
    return rows;
  }

  private Stream<Map<Object, Object>> one(Map<Object, Object> row, List<?> clause, int depth) {
    Object head = clause.getFirst();
    List<?> rest = from(1, clause);
    if (clause instanceof EdnList) {
      return switch (head.toString()) {
        case "and" -> all(Stream.of(row), rest, depth);
        case "or", "or-join" ->
            from(head.toString().equals("or") ? 0 : 1, rest).stream()
                .flatMap(branch -> one(row, (List<?>) branch, depth));
        case "not", "not-join" ->
            all(Stream.of(row), from(head.toString().equals("not") ? 0 : 1, rest), depth)
                    .findAny()
                    .isPresent()
                ? Stream.empty()
                : Stream.of(row);
        default -> rule(row, head, rest, depth);
      };
    }
    if (head instanceof EdnList call) {
      List<Object> operands = from(1, call).stream().map(one -> value(one, row)).toList();
      return functions.call(call.getFirst().toString(), operands).stream()
          .flatMap(result ->
              rest.isEmpty()
                  ? Stream.of(row).filter(unused -> !result.equals(false))
                  : bind(row, rest.getFirst(), result));
    }
    return named.containsKey(head)
        ? ((List<?>) value(named.get(head), row)).stream().flatMap(one -> match(row, rest, one))
        : facts.all().stream()
            .filter(fact ->
                !(rest.getFirst() instanceof Keyword name)
                    || fact.get(1).equals(facts.idents().get(name)))
            .flatMap(fact ->
                match(
                    row,
                    clause,
                    rest.getFirst() instanceof Keyword name
                        ? List.of(fact.get(0), name, fact.get(2), fact.get(3))
                        : fact));
  }

  private Stream<Map<Object, Object>> rule(
      Map<Object, Object> row, Object name, List<?> terms, int depth) {
    List<Map<Object, Object>> found = new ArrayList<>();
    for (Object each : depth < DEEPEST ? (List<?>) named.get(new Symbol("%")) : List.of()) {
      List<?> head = (List<?>) ((List<?>) each).getFirst();
      if (head.getFirst().equals(name)) {
        Map<Object, Object> start = new HashMap<>();
        for (int i = 0; i < terms.size(); i++) {
          if (!isVariable(terms.get(i)) || row.containsKey(terms.get(i))) {
            start.put(head.get(i + 1), value(terms.get(i), row));
          }
        }
        all(Stream.of(start), from(1, (List<?>) each), depth + 1)
            .flatMap(end -> match(row, terms, from(1, head).stream().map(end::get).toList()))
            .forEach(found::add);
      }
    }
    return found.stream();
  }

  private Stream<Map<Object, Object>> bind(Map<Object, Object> row, Object binding, Object value) {
    if (!(binding instanceof List<?> parts)) {
      return match(row, List.of(binding), List.of(value));
    }
    if (parts.getLast().toString().equals("...") || parts.getFirst() instanceof List) {
      return value instanceof Collection<?> members
          ? members.stream().flatMap(member -> bind(row, parts.getFirst(), member))
          : Stream.empty();
    }
    return match(row, parts, value);
  }

  private Stream<Map<Object, Object>> match(Map<Object, Object> row, List<?> terms, Object tuple) {
    if (!(tuple instanceof List<?> values) || values.size() < terms.size()) {
      return Stream.empty();
    }
    Map<Object, Object> longer = new HashMap<>(row);
    for (int i = 0; i < terms.size(); i++) {
      Object term = terms.get(i);
      Object value = values.get(i);
      if (!term.toString().equals("_")) {
        boolean isFree = isVariable(term) && !longer.containsKey(term);
        Object joined = isFree ? value : Functions.joined(value(term, longer), value);
        if (joined == null) {
          return Stream.empty();
        }
        if (isVariable(term)) {
          longer.put(term, joined);
        }
      }
    }
    return Stream.of(longer);
  }

  private static Object value(Object form, Map<Object, Object> row) {
    return switch (form) {
      case Symbol name when isVariable(name) -> row.get(name);
      case Symbol(String text) when text.startsWith("E") ->
          new Facts.Entity(Long.parseLong(text.substring(1)));
      case List<?> items -> items.stream().map(one -> value(one, row)).toList();
      case Set<?> items -> new LinkedHashSet<>(items.stream().map(one -> value(one, row)).toList());
      case Map<?, ?> map ->
          map.keySet().stream()
              .collect(Collectors.toMap(key -> value(key, row), key -> value(map.get(key), row)));
      default -> form;
    };
  }

  private static boolean isVariable(Object term) {
    return term instanceof Symbol(String text) && text.startsWith("?");
  }

  private static List<?> from(int first, List<?> list) {
    return list.subList(first, list.size());
  }
}
