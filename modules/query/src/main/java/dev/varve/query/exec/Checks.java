package dev.varve.query.exec;

import dev.varve.db.Db;
import dev.varve.db.Lookups;
import dev.varve.db.Names;
import dev.varve.model.Attribute;
import dev.varve.model.Coercion;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import dev.varve.query.ast.Body;
import dev.varve.query.ast.Clause;
import dev.varve.query.ast.Context;
import dev.varve.query.ast.Probe;
import dev.varve.query.ast.Rule;
import dev.varve.query.ast.Source;
import dev.varve.query.ast.Syntax;
import dev.varve.query.builtin.FullText;
import dev.varve.query.typing.Program;
import dev.varve.query.typing.Switches;
import dev.varve.query.value.Inputs;
import dev.varve.query.value.Nil;
import dev.varve.query.value.Term;
import dev.varve.runtime.Unit;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Holds what the caller wrote against the schema before a query runs. So an unknown attribute or an
 * argument of the wrong type is an error even when no row would have reached its clause.
 */
public final class Checks {
  private static final Set<String> COMPARISONS = Set.of("=", "!=", "==", "<", "<=", ">", ">=");

  private static final int DEEPEST = 4;

  /** The attribute whose value a variable is. */
  private record Typed(Db db, Attribute attribute) {}

  /** One column of a list of tuples, as a pattern reads it. */
  private record Cell(Clause.Pattern list, int place) {}

  private final Context context;
  private final Map<Term, List<Object>> given;
  private final Map<Term, Typed> types = new HashMap<>();
  private final Map<Term, Cell> cells = new HashMap<>();

  private Checks(Context context, Map<Term, List<Object>> given) {
    this.context = context;
    this.given = given;
  }

  /** Checks a body, and the rules that it hands its given values to. */
  public static void run(Context context, Program query, Map<Term, List<Object>> arguments) {
    new Checks(context, arguments).check(query.body(), DEEPEST);

    for (Rule rule : query.rules()) {
      rule.bodies.forEach(body -> new Checks(context, Map.of()).check(body, 0));
    }
  }

  private void check(Body body, int depth) {
    for (Clause clause : body.clauses()) {
      if (clause instanceof Clause.Pattern list
          && depth == DEEPEST
          && context.named().get(list.source()) instanceof Source.Tuples) {
        for (int i = 0; i < list.terms().size(); i++) {
          if (list.at(i) instanceof Term.Variable) {
            cells.put(list.at(i), new Cell(list, i));
          }
        }
      }
    }
    for (Clause clause : body.clauses()) {
      if (clause instanceof Clause.Pattern pattern) {
        Syntax.at(clause.text(), () -> checkPattern(pattern));
      }
    }
    for (Clause clause : body.clauses()) {
      if (clause instanceof Clause.Call call) {
        Syntax.at(clause.text(), () -> checkCall(call));
      } else if (clause instanceof Clause.Use use && depth > 0) {
        List<List<Object>> inputs =
            IntStream.range(0, use.args().size()).mapToObj(i -> unlessSwitches(use, i)).toList();
        for (Body inner : use.rule().bodies) {
          Map<Term, List<Object>> passed = new HashMap<>();
          Checks inside = new Checks(context, passed);
          for (int i = 0; i < use.args().size(); i++) {
            passed.put(inner.head().get(i), inputs.get(i));
            Cell cell = cells.get(use.args().get(i));
            if (cell != null) {
              inside.cells.put(inner.head().get(i), cell);
            }
          }
          if (inside.cells.size() > 2 && use.rule().bodies.size() > 1) {
            // A further column may say which body a tuple is for.
            inside.cells.clear();
          }
          context.budget().tick();
          inside.check(inner, depth - 1);
        }
      }
    }
  }

  private List<Object> unlessSwitches(Clause.Use use, int place) {
    List<Object> values = values(use.args().get(place));
    context.budget().work((long) values.size() * use.rule().bodies.size());
    return values.stream()
        .filter(value -> !Switches.holdsFor(context, use.rule(), place, value))
        .toList();
  }

  private Unit checkPattern(Clause.Pattern pattern) {
    if (context.source(pattern.source()) instanceof Source.Facts(Db db, boolean unused)) {
      if (pattern.terms().size() > Probe.ADDED + 1) {
        throw VarveException.invalid(
            "a data pattern has at most five parts: entity, attribute, value, transaction and added");
      }
      resolve(db, values(pattern.at(Probe.E)));
      resolve(db, values(pattern.at(Probe.TX)));

      values(pattern.at(Probe.ADDED)).forEach(added -> Coercion.to(ValueType.BOOLEAN, added));
      Cell a = cells.get(pattern.at(Probe.A));
      Cell v = cells.get(pattern.at(Probe.V));
      if (a != null && v != null && a.list().equals(v.list())) {
        checkPairs(db, a, v);
      }
      List<Object> names = values(pattern.at(Probe.A));
      names.forEach(name -> db.attribute(name));
      Attribute attribute = names.size() == 1 ? db.attribute(names.getFirst()) : null;
      if (attribute != null) {
        types.put(pattern.at(Probe.V), new Typed(db, attribute));
        if (attribute.isRef()) {
          resolve(db, values(pattern.at(Probe.V)));
        } else {
          values(pattern.at(Probe.V)).forEach(value -> Names.known(db).coerce(attribute, value));
        }
      }
    }
    return Unit.UNIT;
  }

  /**
   * Holds each value in a list of tuples against the attribute beside it. An unknown name is no
   * mistake there.
   */
  private void checkPairs(Db db, Cell name, Cell value) {
    List<Term> terms = name.list().terms();
    List<Set<Object>> picks = terms.stream().map(term -> Set.copyOf(values(term))).toList();
    for (List<?> tuple : ((Source.Tuples) context.source(name.list().source())).tuples()) {
      context.budget().tick();
      if (tuple.size() >= terms.size()
          && IntStream.range(0, terms.size())
              .allMatch(
                  i -> picks.get(i).isEmpty() || picks.get(i).contains(Nil.wrap(tuple.get(i))))
          && tuple.get(value.place()) != null
          && Inputs.ifItFits(
                  ValueType.REF,
                  () -> Names.knownThen(db).attribute(Nil.wrap(tuple.get(name.place()))))
              instanceof Attribute attribute) {
        db.coerce(attribute, Inputs.byValue(attribute, tuple.get(value.place())));
      }
    }
  }

  private Unit checkCall(Clause.Call call) {
    Db db = context.database(call);
    if (db != null && call.function().readsDatabase()) {
      resolve(db, values(call.args().get(1)));
      call.attributes().forEach(arg -> values(arg).forEach(name -> db.attribute(name)));
    } else if (call.function().name().equals(FullText.NAME)) {
      checkSearch(call);
    } else if (COMPARISONS.contains(call.function().name())) {
      for (Term side : call.args()) {
        Typed typed = types.get(side);
        if (typed != null && side instanceof Term.Variable) {
          call.args()
              .forEach(other -> values(other).forEach(value -> checkComparable(typed, value)));
        }
      }
    }
    return Unit.UNIT;
  }

  private void checkSearch(Clause.Call call) {
    if (!(context.source(call.source()) instanceof Source.Facts)) {
      throw VarveException.invalid("fulltext searches a database, not a list of tuples");
    }
    Typed searched = types.get(call.args().getFirst());
    if (searched != null && searched.attribute().type() != ValueType.STRING) {
      throw VarveException.invalid(
          "fulltext searches strings, and "
              + searched.attribute().ident()
              + " has the type "
              + searched.attribute().type().ident());
    }
    values(call.args().getLast()).forEach(typed -> FullText.search(Nil.unwrap(typed)));
  }

  private static void checkComparable(Typed typed, Object value) {
    boolean numbers =
        value instanceof Number
            && EnumSet.of(ValueType.LONG, ValueType.BIGINT, ValueType.BIGDEC, ValueType.REF)
                .contains(typed.attribute().type());
    if (!numbers && typed.attribute().type() != ValueType.TUPLE && Nil.unwrap(value) != null) {
      Names.known(typed.db()).coerce(typed.attribute(), value);
    }
  }

  /** Resolves entities, fetching their lookup refs together. */
  private void resolve(Db db, List<Object> entities) {
    for (int from = 0; from < entities.size(); from += PatternJoin.FETCH_TOGETHER) {
      List<Object> some =
          entities.subList(from, Math.min(entities.size(), from + PatternJoin.FETCH_TOGETHER));
      try (var unused = context.budget().allowance().scope()) {
        Db near = some.size() == 1 ? db : context.budget().fetch(db, Lookups.scans(db, some));
        some.forEach(Names.known(near)::resolve);
      }
    }
  }

  private List<Object> values(Term term) {
    List<Object> values =
        term instanceof Term.Constant constant
            ? List.of(constant.value())
            : given.getOrDefault(term, List.of());
    context.budget().work(1 + values.size());
    return values;
  }
}
