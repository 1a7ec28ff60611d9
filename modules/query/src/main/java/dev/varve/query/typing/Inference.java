package dev.varve.query.typing;

import dev.varve.model.Attribute;
import dev.varve.model.BuiltIns;
import dev.varve.model.Keyword;
import dev.varve.model.Symbol;
import dev.varve.model.ValueType;
import dev.varve.query.ast.Binding;
import dev.varve.query.ast.Clause;
import dev.varve.query.ast.Probe;
import dev.varve.query.ast.Syntax;
import dev.varve.query.builtin.Builtins;
import dev.varve.query.value.Term;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the types of one body's variables, given those of its parameters. A variable has the values
 * that all its clauses can give, and a rule gives those of any of its bodies. It refuses nothing.
 */
final class Inference {
  /**
   * What one clause, or the caller, says that a variable holds.
   *
   * @param untested the type before the body's tests of types have narrowed it
   * @param by the clause, or else the {@link Integer} place of a parameter
   */
  record Claim(Object by, int slot, Type type, Type untested) {
    Claim(Object by, int slot, Type type) {
      this(by, slot, type, type);
    }
  }

  final Scope scope;
  final Scope.Branch branch;

  private final Assumptions assumptions;
  private final Map<Scope, Scope.Summary> recursion;
  private final Map<Integer, List<Claim>> claims = new TreeMap<>();
  private final Map<Integer, Set<ValueType>> tested = new HashMap<>();

  /** Takes what the caller gives, and what is known so far of the rules of its recursion. */
  Inference(
      Assumptions assumptions,
      Scope scope,
      Scope.Branch branch,
      List<Claim> given,
      Map<Scope, Scope.Summary> recursion) {
    this.assumptions = assumptions;
    this.scope = scope;
    this.branch = branch;
    this.recursion = recursion;
    given.forEach(this::add);
    branch.constants().forEach((slot, input) -> add(new Claim(input, slot, input.type())));
    branch.clauses().forEach(this::noteTest);
    // A rule is solved once for each set of types that it is asked about, so it is asked last.
    List<Clause> clauses = new ArrayList<>(branch.clauses());
    clauses.sort(
        Comparator.comparingInt(clause ->
            clause instanceof Clause.Pattern ? 0 : clause instanceof Clause.Call ? 1 : 2));
    IdentityHashMap<Clause, List<Claim>> last = new IdentityHashMap<>();
    boolean changed = true;
    // Each round settles one more clause, unless calls feed each other in a circle.
    for (int round = 0; changed && round <= clauses.size() + 1; round++) {
      changed = false;
      for (Clause clause : clauses) {
        assumptions.context().budget().tick();
        List<Claim> now = claimsOf(clause);
        List<Claim> before = Objects.requireNonNullElse(last.put(clause, now), List.of());
        if (!types(now).equals(types(before))) {
          changed = true;
          before.forEach(old ->
              Objects.requireNonNull(claims.get(old.slot()))
                  .removeIf(claim -> isBy(claim, clause)));
          now.forEach(this::add);
        }
      }
    }
  }

  static List<Claim> parameters(Scope.Branch branch, List<Type> types) {
    List<Term.Variable> head = branch.written().head();
    return IntStream.range(0, head.size())
        .mapToObj(i -> new Claim(i, head.get(i).slot(), types.get(i)))
        .toList();
  }

  /** Shows each term of a binding with the type of its part of a value. */
  static void spread(Binding binding, Type type, BiConsumer<Term, Type> each) {
    switch (binding) {
      case Binding.Scalar(Term term) -> each.accept(term, type);
      case Binding.Each(Binding member) -> spread(member, type.part(Input.Every.MEMBER), each);
      case Binding.Tuple(List<Binding> parts) ->
          IntStream.range(0, parts.size())
              .forEach(i -> spread(parts.get(i), type.part(new Input.Index(i)), each));
    }
  }

  /** Returns the claims on each variable, without what its tests of types rule out. */
  Collection<List<Claim>> claims() {
    return claims.values();
  }

  Type typeOf(Term term) {
    return typeOf(term, null);
  }

  /** Leaves out what one clause or parameter says. */
  Type typeOf(Term term, @Nullable Object but) {
    return typeOf(term, but, Claim::type);
  }

  private Type typeOf(Term term, @Nullable Object but, Function<Claim, Type> what) {
    Type type = Type.UNKNOWN;
    for (Claim claim :
        term instanceof Term.Variable variable
            ? claims.getOrDefault(variable.slot(), List.of())
            : List.<Claim>of()) {
      type = isBy(claim, but) ? type : type.and(what.apply(claim), Use.MATCHED);
    }
    return type;
  }

  Calls typed(Clause.Call call) {
    // A test of types sees what it has yet to rule out.
    List<Type> args =
        Builtins.typesTested(call.function()) == null
            ? typesOf(call.args(), call)
            : List.of(typeOf(call.args().getFirst(), call, Claim::untested));
    return new Calls(assumptions, call, args, Objects.requireNonNull(branch.inputs().get(call)));
  }

  /** Returns the types of a rule that this body uses, and of those that it recurs with. */
  Map<Scope, Scope.Summary> solve(Clause.Use use) {
    Scope used = scope.inside(branch, use);
    if (used.recursWith(scope)) {
      return recursion;
    }
    List<Type> in = typesOf(use.args(), use);
    List<Object> way = List.of(used.written, used.optional, use.negated(), in);
    Map<Scope, Scope.Summary> all = scope.shared.closed().getOrDefault(way, used.solved.get(in));
    if (all == null) {
      all = solve(used, in);
      // Layers of rules that each use the next one twice would otherwise double at every layer.
      if (all.values().iterator().next().out().stream().allMatch(Type::isClosed)) {
        scope.shared.closed().put(way, all);
        // It now belongs to all who use the rule this way, so another way needs another scope.
        branch.uses().put(use, used.copy());
      } else {
        used.solved.put(in, all);
      }
    }
    return all;
  }

  /** Returns the scope in which a use runs. */
  Scope scopeOf(Clause.Use use) {
    Scope used = scope.inside(branch, use);
    return used.recursWith(scope) ? used : solve(use).keySet().iterator().next();
  }

  private Map<Scope, Scope.Summary> solve(Scope used, List<Type> in) {
    Map<Scope, Scope.Summary> all = new LinkedHashMap<>();
    all.put(used, new Scope.Summary(in, Collections.nCopies(in.size(), Type.NONE)));
    while (grow(all) && used.written.isRecursive()) {
      // A recursion starts from no answers, and each round follows it one level further.
    }
    return all;
  }

  private boolean grow(Map<Scope, Scope.Summary> all) {
    Map<Scope, Scope.Summary> before = new LinkedHashMap<>(all);
    before.forEach((rule, summary) -> {
      for (Scope.Branch each : rule.branches) {
        Inference body =
            new Inference(assumptions, rule, each, parameters(each, summary.in()), before);
        List<Term.Variable> head = each.written().head();
        List<Type> out =
            IntStream.range(0, head.size()).mapToObj(i -> body.typeOf(head.get(i), i)).toList();
        all.merge(rule, new Scope.Summary(summary.in(), out), Inference::union);
        for (Clause clause : each.clauses()) {
          if (clause instanceof Clause.Use use && rule.inside(each, use).recursWith(rule)) {
            List<Type> none = Collections.nCopies(use.args().size(), Type.NONE);
            all.merge(
                rule.inside(each, use),
                new Scope.Summary(body.typesOf(use.args(), use), none),
                Inference::union);
          }
        }
      }
    });
    return !all.equals(before);
  }

  private static Scope.Summary union(Scope.Summary a, Scope.Summary b) {
    return new Scope.Summary(union(a.in(), b.in(), true), union(a.out(), b.out(), false));
  }

  /** An input that a recursion only hands on is still that input, and no default beside others. */
  private static List<Type> union(List<Type> a, List<Type> b, boolean isHandedOn) {
    List<Type> both = new ArrayList<>();
    for (Type type : a) {
      Type other = b.get(both.size());
      boolean isSame = !other.inputs().isEmpty() && type.given().containsAll(other.inputs());
      both.add(isHandedOn && isSame ? type : type.or(other));
    }
    return both;
  }

  private List<Type> typesOf(List<Term> terms, Clause but) {
    return terms.stream().map(term -> typeOf(term, but)).toList();
  }

  private List<Claim> claimsOf(Clause clause) {
    List<Claim> made = new ArrayList<>();
    BiConsumer<Term, Type> claim =
        (term, type) -> {
          if (term instanceof Term.Variable variable) {
            made.add(new Claim(clause, variable.slot(), type));
          }
        };
    switch (clause) {
      case Clause.Pattern pattern -> {
        Input table = branch.inputs().get(pattern);
        for (int i = 0; i < pattern.terms().size(); i++) {
          if (pattern.at(i) instanceof Term.Variable) {
            claim.accept(
                pattern.at(i), table != null ? table.part(new Input.Index(i)) : place(pattern, i));
          }
        }
      }
      case Clause.Call call -> {
        if (call.binding() != null) {
          spread(call.binding(), Syntax.at(call.text(), () -> typed(call).result()), claim);
        }
      }
      case Clause.Use use -> {
        Scope.Summary summary = use.negated() ? null : solve(use).get(scopeOf(use));
        for (int i = 0; i < use.args().size() && !use.negated(); i++) {
          claim.accept(use.args().get(i), summary == null ? Type.NONE : summary.out().get(i));
        }
      }
    }
    return made;
  }

  private Type place(Clause.Pattern pattern, int place) {
    Symbol source = pattern.source();
    Type names = names(pattern.at(Probe.A), pattern, 2);
    return switch (place) {
      case Probe.E -> {
        List<Attribute> attributes = assumptions.attributes(source, names);
        boolean isTransaction =
            !attributes.isEmpty()
                && attributes.stream()
                    .allMatch(
                        one -> one.id() >= BuiltIns.TX_INSTANT && one.id() <= BuiltIns.TX_REASON);
        yield Type.entity(source, isTransaction ? Type.Role.TRANSACTION : Type.Role.ANY);
      }
      case Probe.A -> Type.entity(source, Type.Role.ATTRIBUTE);
      case Probe.V -> assumptions.valuesOf(source, names);
      case Probe.TX -> Type.entity(source, Type.Role.TRANSACTION);
      default -> Type.of(ValueType.BOOLEAN);
    };
  }

  /** Returns the type of an attribute, or of the input by which other clauses find it. */
  Type names(Term attribute, Clause but, int steps) {
    Type own = typeOf(attribute, but);
    if (!own.inputs().isEmpty() || steps == 0 || !(attribute instanceof Term.Variable)) {
      return own;
    }
    for (Clause clause : branch.clauses()) {
      Term name = nameOf(attribute, clause);
      Type found = name == null ? own : names(name, clause, steps - 1);
      if (!found.inputs().isEmpty()) {
        return found;
      }
    }
    return own;
  }

  private @Nullable Term nameOf(Term entity, Clause clause) {
    if (clause instanceof Clause.Call call && call.args().size() == 2) {
      int place = call.args().indexOf(entity);
      return switch (call.function().name()) {
        case "entid" ->
            new Binding.Scalar(entity).equals(call.binding()) ? call.args().getLast() : null;
        case "=" -> place >= 0 && call.binding() == null ? call.args().get(1 - place) : null;
        default -> null;
      };
    }
    return clause instanceof Clause.Pattern pattern
            && pattern.at(Probe.E).equals(entity)
            && typeOf(pattern.at(Probe.A), pattern).given().stream()
                .anyMatch(one -> one.isConstant() && one.spells(Keyword.of("db/ident")))
        ? pattern.at(Probe.V)
        : null;
  }

  private void noteTest(Clause clause) {
    if (clause instanceof Clause.Call call
        && call.binding() == null
        && call.args().size() == 1
        && call.args().getFirst() instanceof Term.Variable variable) {
      Set<ValueType> kinds =
          call.function().name().equals("some?")
              ? EnumSet.allOf(ValueType.class)
              : Builtins.typesTested(call.function());
      if (kinds != null) {
        tested
            .computeIfAbsent(variable.slot(), unused -> EnumSet.allOf(ValueType.class))
            .retainAll(kinds);
        claims.getOrDefault(variable.slot(), new ArrayList<>()).replaceAll(this::narrowed);
      }
    }
  }

  private void add(Claim claim) {
    claims.computeIfAbsent(claim.slot(), unused -> new ArrayList<>()).add(narrowed(claim));
  }

  private Claim narrowed(Claim claim) {
    Set<ValueType> kinds = tested.get(claim.slot());
    return kinds == null
        ? claim
        : new Claim(claim.by(), claim.slot(), claim.type().after(kinds), claim.untested());
  }

  private static List<Type> types(List<Claim> claims) {
    return claims.stream().map(Claim::type).toList();
  }

  /** Two clauses may be written alike. */
  @SuppressWarnings("ReferenceEquality")
  static boolean isBy(Claim claim, @Nullable Object by) {
    return by instanceof Integer ? by.equals(claim.by()) : claim.by() == by;
  }
}
