package dev.varve.query.typing;

import dev.varve.model.Attribute;
import dev.varve.model.Symbol;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import dev.varve.query.ast.Binding;
import dev.varve.query.ast.Builtin;
import dev.varve.query.ast.Clause;
import dev.varve.query.budget.Budget;
import dev.varve.query.builtin.Builtins;
import dev.varve.query.builtin.Conversion;
import dev.varve.query.typing.TxArithmetic.Kind;
import dev.varve.query.value.Inputs;
import dev.varve.query.value.Nil;
import dev.varve.query.value.Numbers;
import dev.varve.query.value.Operand;
import dev.varve.query.value.Term;
import dev.varve.query.value.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites one call for a {@link BodyChecker}. The functions that it makes are kept with the query,
 * so they are made in static methods, where they cannot hold on to this run.
 */
final class CallChecker {
  static final String OF_TRANSACTIONS = " of transactions";

  private static final Set<String> ORDERING = Set.of("<", "<=", ">", ">=", "compare", "min", "max");
  static final Set<String> COMPARING =
      Set.of("=", "!=", "==", "<", "<=", ">", ">=", "compare", "min", "max", "contains?", "get");

  /**
   * How a comparison takes one of its arguments.
   *
   * @param raw for an input, the place of the argument that has it as it was written. Else -1
   * @param byValue whether it is a computed number, which equals one of any type
   * @param membersByValue whether it has such a number, or a given one, if it is a list
   * @param asTransaction whether a number in it is a transaction's, beside one
   */
  private record Side(
      int raw, boolean lookedUp, boolean byValue, boolean membersByValue, boolean asTransaction) {
    static final Side PLAIN = new Side(-1, false, false, false, false);
  }

  private final BodyChecker body;
  private final TypeGraph graph;
  private final Budget budget;
  private final Clause.Call call;
  private final String name;
  private final boolean passesWritten;
  private final List<Term> args = new ArrayList<>();

  private Builtin function;
  private @Nullable GivenNames givenNames;

  CallChecker(BodyChecker body, Clause.Call call) {
    this.body = body;
    this.graph = body.checker.graph;
    this.budget = body.checker.context.budget();
    this.call = call;
    this.function = call.function();
    this.name = function.name();
    this.passesWritten = body.holdings.passesWritten(call);
  }

  Clause typed() {
    for (int i = 0; i < call.args().size(); i++) {
      args.add(argument(i));
    }
    if (COMPARING.contains(name)) {
      typeComparison();
    } else if (Builtins.calculates(function)) {
      typeArithmetic();
    } else if (Builtins.testsText(function)
        && isInput(call.args().getFirst(), List.of())
        && graph.met(body.origin(call.args().getFirst()), List.of(), budget).stream()
            .anyMatch(met ->
                met.type() instanceof Type.Stored && met.type().valueType() != ValueType.STRING)) {
      function = unlessTyped(function);
    }
    if (call.function().equals(Builtins.find(new Symbol("identity"), 1))) {
      dropNamesOfNothing(call.args().getFirst());
    }
    Binding binding = call.binding();
    if (binding != null) {
      Set<ValueType> numbers = body.holdings.numbersMatched(call);
      if (numbers.size() == 1
          && call.matched().stream()
              .noneMatch(term -> body.holdings.isGivenBy(call, term) && body.isWritten(term))) {
        function = giving(function, numbers.iterator().next());
      }
      binding = binding.renamed(this::result);
    }
    Set<Type> besideNames = besideNames();
    if (besideNames.contains(new Type.Stored(ValueType.LONG, null))
        && besideNames.size() > 1
        && besideNames.stream().noneMatch(Type::mayBeEntity)) {
      function = withoutNames(function);
    }
    Clause typed =
        new Clause.Call(call.text(), call.source(), function, List.copyOf(args), binding);
    if (besideNames.contains(new Type.AnyFact())) {
      body.checker.flows.comparingNames.add(typed);
    }
    if (givenNames != null) {
      body.checker.flows.givenNames.put(typed, givenNames);
    }
    return typed;
  }

  /** Notes if one side is an input that may have names, and marks can show what the other is. */
  private void findGivenNames(int given, int written) {
    Term input = call.args().get(given);
    TypeGraph.Node value = body.node(call.args().get(1 - given));
    Set<Type> types = types(call.args().get(1 - given));
    if (!mayBeGivenName(input)
        || !IntStream.range(1, TypeGraph.DEEPEST_PATH)
            .allMatch(depth -> isInput(input, Collections.nCopies(depth, TypeGraph.ITEM)))
        || EntityKinds.isAlwaysEntity(body.node(input), budget)) {
      return;
    }
    boolean isBuilt = types.equals(Set.of(new Type.Computed(ValueType.TUPLE)));
    List<Integer> slots =
        IntStream.range(0, isBuilt ? graph.places : 0)
            .filter(slot ->
                mixesEntities(
                    TypeGraph.sourcesAt(value, List.of(slot), budget),
                    type -> !type.isEntity() && !type.isInput()))
            .boxed()
            .toList();
    if ((!slots.isEmpty()
            || (mixesEntities(types, Type::isNumber)
                && value.types.stream().noneMatch(Type::isEntity)
                && !(types.contains(new Type.AnyFact())
                    && EntityKinds.isAlwaysEntity(value, budget))
                && graph.isOnlyStored(value, budget)))
        && !lacksNames(input, (name.endsWith("=") ? 0 : 1) + (isBuilt ? 1 : 0))) {
      givenNames = new GivenNames(equality(1 - given, written), given, slots);
    }
  }

  /** Marks cost time for each row, so they are spared where an input is known to have no name. */
  private boolean lacksNames(Term input, int depth) {
    TypeGraphBuilder schema = body.checker.schema;
    TypeGraph.Node node =
        input instanceof Term.Constant ? body.node(input) : schema.inQuery(body.node(input));
    return node != null
        && (node.isConstant || node.isArgument)
        && !schema.isGivenNames(node, depth);
  }

  private static boolean mixesEntities(Set<Type> types, Predicate<Type> others) {
    return types.contains(new Type.AnyFact())
        || (types.stream().anyMatch(Type::isEntity) && types.stream().anyMatch(others));
  }

  private Equality equality(int key, int written) {
    return new Equality(name, key, written, name.equals("get") && call.args().size() == 3);
  }

  /** Returns the types that it tests for equality with an input which may be a name. */
  private Set<Type> besideNames() {
    Set<Type> types = new HashSet<>();
    List<Term> sides = name.equals("get") ? call.args().subList(0, 2) : call.args();
    if ((name.equals("get") || NameFlows.equates(call, 0))
        && sides.stream().anyMatch(this::mayBeGivenName)) {
      sides.forEach(side -> types.addAll(types(side)));
      sides.forEach(side -> types.addAll(body.node(side).types));
    }
    return types;
  }

  private boolean mayBeGivenName(Term side) {
    return side instanceof Term.Constant(Object value)
        ? Inputs.isName(value) || Inputs.typeOf(value) == null
        : isInput(side, List.of());
  }

  /** An input that has been read in another type was not blank. */
  private static Builtin unlessTyped(Builtin test) {
    return test.with(args ->
        switch (Inputs.typeOf(Nil.wrap(args.value(0)))) {
          case STRING, TUPLE -> test.implementation().apply(args);
          case null -> test.implementation().apply(args);
          default -> false;
        });
  }

  /** A long is no entity, so no name is looked up for it. */
  private static Builtin withoutNames(Builtin comparison) {
    return comparison.with(args -> comparison.implementation().apply(args.withoutNames()));
  }

  /**
   * Tells whether a function makes something of its arguments, and not only compares them or passes
   * them on.
   */
  static boolean takesOperands(Clause.Call call) {
    return call.picksExtreme()
        || !(COMPARING.contains(call.function().name())
            || call.function().readsDatabase()
            || call.passes(0));
  }

  private Term argument(int i) {
    Term term = call.args().get(i);
    if (function.readsDatabase() && i == 1) {
      Set<Type> entity = Set.of(new Type.Stored(ValueType.REF, call.read()));
      if (name.equals("entid") && !body.isDirect(term)) {
        return body.meant(term);
      }
      refuseUnlessTheyMeet(types(term), entity);
      return body.entity(term, entity.iterator().next());
    }
    if (Builtins.typesTested(function) != null && meetsStoredDates(term)) {
      return body.meant(term);
    }
    if (takesOperands(call)) {
      // Beside a computed number, min and max read a text in the type that the row has.
      boolean picks =
          call.picksExtreme()
              && (body.meetsStored(term)
                  || call.args().stream().allMatch(arg -> isInput(arg, List.of())));
      return body.operand(term, Builtins.calculates(function) || picks);
    }
    Term slot = name.equals("tuple") && !passesWritten ? slot(term, i) : null;
    if (slot != null) {
      return slot;
    }
    if (!call.passes(i) || !body.isWritten(term)) {
      return body.meant(term);
    }
    if (name.equals("get-else")) {
      return fallback(term);
    }
    if (passesWritten) {
      return body.written(term);
    }
    return switch (name) {
      case "tuple" -> body.settled(term, graph.result(call), List.of(i));
      default -> body.settled(term, i == 0 ? body.node(term) : graph.result(call), List.of());
    };
  }

  /** A date's text stays one beside a computed day, and in a body that goes on to use it. */
  private boolean meetsStoredDates(Term term) {
    return body.isWritten(term)
        && term instanceof Term.Variable input
        && body.body.clauses().stream().filter(one -> one.slots().get(input.slot())).count() == 1
        && graph.meetsAny(body.origin(term), type -> type.valueType() == ValueType.DATE, budget)
        && !graph.meetsComputedDay(body.origin(term), budget);
  }

  /**
   * Returns a name or a computed number in the one type that its slot of a tuple meets, or else
   * null.
   */
  private @Nullable Term slot(Term term, int place) {
    boolean isComputed = body.checker.computed.contains(body.origin(term));
    if ((body.isWritten(term) && !isComputed)
        || graph.isTakenOut(graph.result(call), place, budget)) {
      return null;
    }
    Set<Type> met = new LinkedHashSet<>();
    graph.reached(graph.result(call), List.of(place), budget).forEach(one -> met.add(one.type()));
    if (!isComputed) {
      return lookedUp(term, met);
    }
    Set<ValueType> numbers = storedNumbers(met);
    return numbers.size() == 1 && met.stream().allMatch(Type.Stored.class::isInstance)
        ? body.copy(term, numbers, Conversion.exactly(numbers.iterator().next()), true)
        : null;
  }

  /** The default of {@code get-else} takes its attribute's type if it fits. */
  private Term fallback(Term term) {
    Symbol source = call.read();
    Conversion otherwise = body.settling(term, graph.result(call), List.of());
    Attribute attribute = body.checker.schema.attribute(body.body, source, call.args().get(2));
    if (attribute == null) {
      function = withFallback(function, source, otherwise);
      return body.written(term);
    }
    Conversion conversion = body.triedFirst(term, fallback(source, attribute, otherwise));
    if (attribute.isRef() && term instanceof Term.Constant(Long id) && id > 0) {
      conversion =
          new Typing(graph, body.node(term), Typing.Origin.DIRECT).checking().then(conversion);
    }
    return body.copy(term, call, conversion, body.meetsEntity(term));
  }

  private static Conversion fallback(
      Symbol source, @Nullable Attribute attribute, Conversion otherwise) {
    return (context, value) -> {
      Object typed =
          attribute == null || value instanceof Nil
              ? null
              : Inputs.valueIfItFits(context.facts(source), attribute, value);
      return typed != null ? typed : otherwise.apply(context, value);
    };
  }

  private static Builtin withFallback(Builtin getElse, Symbol source, Conversion otherwise) {
    return getElse.with(args -> {
      Attribute attribute = args.context().facts(source).attributeEver(Nil.wrap(args.value(2)));
      List<@Nullable Object> held = new ArrayList<>(args.held());
      held.set(
          3, fallback(source, attribute, otherwise).apply(args.context(), Nil.wrap(held.get(3))));
      return getElse.implementation().apply(args.with(held));
    });
  }

  /** A name that has no entity matches nothing in {@code identity}, as in a data pattern. */
  private void dropNamesOfNothing(Term term) {
    if (body.meetsEntity(term) && isInput(term, List.of())) {
      function =
          unlessNothing(function, new Typing(graph, body.origin(term), Typing.Origin.DIRECT));
    }
  }

  private static Builtin unlessNothing(Builtin identity, Typing typing) {
    return identity.with(
        args -> typing.namesNothing(args.context(), args.value(0)) ? null : args.value(0));
  }

  private static Builtin giving(Builtin function, ValueType type) {
    UnaryOperator<@Nullable Object> typed =
        value -> value instanceof Number number ? Numbers.exactly(type, number) : value;
    return function.with(args -> {
      Object result = function.implementation().apply(args);
      return result instanceof List<?> range
          ? range.stream().<@Nullable Object>map(typed).toList()
          : typed.apply(result);
    });
  }

  /** A result that has to equal an input is compared with it. */
  private Term result(Term term) {
    if (body.holdings.of(term) instanceof Holding.Name && !body.holdings.isGivenBy(call, term)) {
      Set<Type> types = graph.sources(body.node(term), call, budget);
      Optional<Type> entity = types.stream().filter(Type::isEntity).findFirst();
      if (entity.isPresent()
          && types.stream().noneMatch(type -> type.isName() || type.isNumber())) {
        return body.entity(term, entity.get());
      }
    }
    if (term instanceof Term.Blank
        || !(passesWritten || body.isWritten(term))
        || body.holdings.isGivenBy(call, term)) {
      return body.held(term);
    }
    if (term instanceof Term.Variable variable
        && graph.result(call).types.stream().findFirst().orElse(null)
            instanceof Type.Computed type) {
      // Both sides take one type, so that a list of tuples can be joined by hash.
      Conversion conversion = Conversion.to(type, false);
      if (type.mayBeTransaction()) {
        conversion = TxArithmetic.ENTITY.then(conversion);
      }
      Term.Variable result = body.fresh(variable.name(), true);
      body.convert(result, conversion, body.copy(term, type, conversion, true));
      return result;
    }
    return body.equalTo(
        call.text(),
        term,
        passesWritten
                || (!call.passed().isEmpty()
                    && graph.isInput(graph.result(call), List.of(), budget)
                    && call.passed().stream().allMatch(body::isWritten)
                    && !function.readsDatabase())
            ? new Holding.Written(body.node(term), false)
            : Holding.Plain.VALUE);
  }

  private void typeArithmetic() {
    List<Kind> kinds = call.args().stream().map(this::kind).toList();
    if (kinds.stream().anyMatch(kind -> kind != Kind.NONE)) {
      boolean meetsNumber =
          graph.reached(graph.result(call), List.of(), budget).stream()
              .filter(met -> !met.compared())
              .map(TypeGraph.Met::type)
              .anyMatch(type -> type.isNumber() && !type.mayBeTransaction() && !type.mayBeEntity());
      function = TxArithmetic.checked(function, kinds, meetsNumber);
    }
  }

  private void typeComparison() {
    int count = args.size();
    boolean looksUp = name.equals("contains?") || name.equals("get");
    List<Term> compared = call.args().subList(0, looksUp ? 2 : count);
    List<Set<Type>> types = compared.stream().map(this::types).toList();
    List<Kind> kinds = kinds(compared, types);
    BitSet transactions = new BitSet();
    for (int i = 0; i < kinds.size(); i++) {
      transactions.set(i, kinds.get(i) == Kind.TRANSACTION);
    }
    if (name.equals("=") || name.equals("!=")) {
      for (int i = 1; i < count; i++) {
        refuseUnlessTheyMeet(types.get(i - 1), types.get(i));
        refuseMixedNumbers(compared.get(i - 1), types.get(i));
        refuseMixedNumbers(compared.get(i), types.get(i - 1));
        lookUp(i, types.get(i - 1));
        lookUp(i - 1, types.get(i));
      }
    } else if (name.equals("contains?")) {
      lookUp(1, graph.members(body.node(compared.getFirst()), budget));
    }
    List<Kind> inRows = inRows(compared, kinds);
    boolean mayBeAmbiguous = mayBeAmbiguous(inRows);
    if (mayBeAmbiguous) {
      function = TxArithmetic.eitherWay(function, inRows, ORDERING.contains(name), looksUp);
    }
    if (ORDERING.contains(name)) {
      refuseNumbersBesideEntities(kinds, inRows);
    }
    List<Side> sides = new ArrayList<>(Collections.nCopies(count, Side.PLAIN));
    for (int i = 0; i < compared.size(); i++) {
      Term term = compared.get(i);
      boolean staysWritten = passesWritten && i == 0;
      int raw = isInput(term, looksUp && i == 0 ? List.of(TypeGraph.ITEM) : List.of()) ? i : -1;
      if (body.isWritten(term)
          && !staysWritten
          && (graph.needsCopies(body.origin(term), budget)
              || (term instanceof Term.Constant
                  && NameFlows.equates(call, 0)
                  && compared.stream().allMatch(side -> isInput(side, List.of())))
              || (mayBeAmbiguous && body.meetsEntity(term)))) {
        raw = args.size();
        args.add(body.held(term));
      }
      boolean lookedUp =
          raw >= 0
              && !staysWritten
              // A map's values may meet entities, though its keys do not.
              && !(name.equals("get") && types.getLast().contains(new Type.AnyFact()))
              && body.meetsEntity(term)
              && !graph.meetsAny(
                  body.origin(term),
                  type -> type instanceof Type.Stored && !type.isEntity(),
                  budget);
      sides.set(
          i,
          new Side(
              raw,
              lookedUp,
              equalsByValue(types.get(i)),
              types.get(i).stream()
                      .anyMatch(type ->
                          type instanceof Type.Computed made
                              && (made.listed() || made.type() == ValueType.TUPLE))
                  && graph.members(body.node(term), budget).stream()
                      .anyMatch(type ->
                          type.isInput() || (type instanceof Type.Computed && type.isNumber())),
              transactions.cardinality() > (transactions.get(i) ? 1 : 0) && mayBeT(types.get(i))));
    }
    if (!sides.stream().allMatch(Side.PLAIN::equals)) {
      function = comparing(function, sides, transactions.stream().toArray(), looksUp);
    }
    int[] written = IntStream.range(0, count).map(i -> Math.max(i, sides.get(i).raw())).toArray();
    for (int slot = 0; slot < graph.places && !looksUp; slot++) {
      Set<Type> met = new HashSet<>();
      graph
          .met(body.node(compared.getFirst()), List.of(slot), budget)
          .forEach(one -> met.add(one.type()));
      if (met.stream().anyMatch(Type::mayBeTransaction) && transactions.isEmpty()) {
        function = TxArithmetic.inTuples(function, slot, written);
      } else if (met.stream().anyMatch(Type::isEntity)) {
        function = TxArithmetic.eitherWayInTuples(function, slot, written);
      }
    }
    if (looksUp || (count == 2 && NameFlows.equates(call, 0))) {
      for (int i = 0; i < (looksUp ? 1 : 2); i++) {
        findGivenNames(i, written[i]);
      }
    }
    if (looksUp) {
      Equality search = equality(1, written[0]);
      for (int slot = 0; slot < graph.places; slot++) {
        searchForTransactions(search, slot, true, written[1]);
        searchForTransactions(search, slot, false, written[1]);
      }
    }
  }

  /** Lets a transaction in one slot of the key, or else of the members, match its t. */
  private void searchForTransactions(Equality search, int slot, boolean isInKey, int writtenKey) {
    List<List<Integer>> paths = List.of(List.of(TypeGraph.ITEM, slot), List.of(slot));
    int own = isInKey ? 1 : 0;
    Kind kind = EntityKinds.of(body.node(call.args().get(own)), paths.get(own), budget);
    TypeGraph.Node other = body.node(call.args().get(1 - own));
    if ((kind == Kind.TRANSACTION || kind == Kind.UNKNOWN)
        && mayBeT(TypeGraph.sourcesAt(other, paths.get(1 - own), budget))
        && !isBuiltFromName(call.args().get(1 - own), paths.get(1 - own))) {
      function = TxArithmetic.amongTuples(function, search, slot, isInKey, kind, writtenKey);
    }
  }

  /** A tuple that is built with stored values has only a name's id, which would pass for a t. */
  private boolean isBuiltFromName(Term side, List<Integer> toSlot) {
    return !body.isWritten(side)
        && !body.isDirect(side)
        && TypeGraph.comesFrom(body.node(side), toSlot, body.checker.schema::isGivenNames, budget);
  }

  private void lookUp(int i, Set<Type> others) {
    Term entity = lookedUp(call.args().get(i), others);
    if (entity != null) {
      args.set(i, entity);
    }
  }

  /** Returns the entity of a stored or computed name that meets only entities, or else null. */
  private @Nullable Term lookedUp(Term term, Set<Type> met) {
    Type entity = met.stream().filter(Type::isEntity).findFirst().orElse(null);
    if (entity == null || !met.stream().allMatch(type -> type.isEntity() || type.isInput())) {
      return null;
    }
    Set<Type> types = types(term);
    Holding holding = body.holdings.of(term);
    if (holding == Holding.Plain.ANY_FACT) {
      return body.entity(term, entity);
    }
    if (types.stream().noneMatch(Type::isName)) {
      return null;
    }
    Conversion named = Conversion.to(entity, false);
    if (!types.contains(new Type.Stored(ValueType.STRING, null))) {
      return body.copy(term, entity, named, true);
    }
    if (types.stream().anyMatch(type -> type.isName() && type.valueType() == ValueType.STRING)) {
      throw SharedVariable.ofNames();
    }
    return body.copy(
        term,
        entity,
        (context, value) -> value instanceof String ? value : named.apply(context, value),
        true);
  }

  private Kind kind(Term term) {
    TypeGraph.Node node = body.node(term);
    Set<Type> types = types(term);
    Kind known = EntityKinds.of(node, budget);
    if (known == Kind.ATTRIBUTE) {
      return known;
    }
    if (known != Kind.UNKNOWN && graph.mayBeTransaction(node, budget)) {
      return Kind.TRANSACTION;
    }
    if (types.stream().anyMatch(type -> type instanceof Type.Computed && type.mayBeEntity())) {
      return Kind.COMPUTED;
    }
    if (Stream.concat(types.stream(), node.types.stream()).noneMatch(Type::isEntity)
        && !types.contains(new Type.AnyFact())) {
      return isInput(term, List.of()) ? known : Kind.NONE;
    }
    return types.stream().allMatch(type -> type.isEntity() || type.isInput())
        ? Kind.UNKNOWN
        : Kind.ANY_VALUE;
  }

  /** A stored number is no bound of a page, so a transaction is ordered against it by its t. */
  private List<Kind> kinds(List<Term> sides, List<Set<Type>> types) {
    List<Kind> kinds = sides.stream().map(this::kind).toList();
    return ORDERING.contains(name)
            && kinds.contains(Kind.NONE)
            && Collections.frequency(kinds, Kind.UNKNOWN) == 1
            && IntStream.range(0, kinds.size())
                .filter(i -> kinds.get(i) != Kind.UNKNOWN)
                .allMatch(i ->
                    kinds.get(i) == Kind.NONE
                        && !types.get(i).isEmpty()
                        && types.get(i).stream()
                            .allMatch(type -> type instanceof Type.Stored && type.isNumber())
                        && !graph.mayHoldInput(body.node(sides.get(i)), budget))
        ? kinds.stream().map(kind -> kind == Kind.UNKNOWN ? Kind.TRANSACTION : kind).toList()
        : kinds;
  }

  /** Marks the sides that need not be entities in every row, unless all are transactions. */
  private List<Kind> inRows(List<Term> sides, List<Kind> kinds) {
    if (Set.of(Kind.NONE, Kind.TRANSACTION).containsAll(kinds)) {
      return kinds;
    }
    List<Kind> marked = new ArrayList<>(kinds);
    for (int i = 0; i < sides.size(); i++) {
      Term side = sides.get(i);
      boolean mayBeNumber =
          switch (kinds.get(i)) {
            case NONE, ANY_VALUE -> false;
            case COMPUTED -> types(side).stream().anyMatch(Type::isInput);
            default -> !EntityKinds.isAlwaysEntity(body.node(side), budget);
          };
      if (mayBeNumber) {
        marked.set(i, Kind.ENTITY_OR_NUMBER);
      }
    }
    return marked;
  }

  /** Tells whether only the row can show that a number is compared with a transaction. */
  private boolean mayBeAmbiguous(List<Kind> kinds) {
    return kinds.contains(Kind.ENTITY_OR_NUMBER)
        || (kinds.contains(Kind.ANY_VALUE) && ORDERING.contains(name))
        || (kinds.contains(Kind.NONE)
            && !Collections.disjoint(kinds, Set.of(Kind.UNKNOWN, Kind.COMPUTED, Kind.ANY_VALUE)));
  }

  /** Paging by id and asking for later transactions look alike, and need different orders. */
  private void refuseNumbersBesideEntities(List<Kind> kinds, List<Kind> inRows) {
    for (int i = 0; i < kinds.size(); i++) {
      Set<Kind> near = EnumSet.noneOf(Kind.class);
      for (int other = 0; other < kinds.size(); other++) {
        if (other != i && (call.picksExtreme() || Math.abs(other - i) == 1)) {
          near.add(kinds.get(other));
        }
      }
      budget.work(kinds.size());
      boolean mayBeEither =
          (kinds.get(i) == Kind.UNKNOWN && inRows.get(i) == Kind.ENTITY_OR_NUMBER)
              || (kinds.get(i) == Kind.ANY_VALUE
                  && types(call.args().get(i)).stream().anyMatch(Type::isEntity));
      if (near.contains(Kind.UNKNOWN)
          ? mayBeEither || kinds.get(i) == Kind.NONE
          : mayBeEither && near.contains(Kind.TRANSACTION)) {
        Term side = call.args().get(i);
        if (types(side).stream()
            .anyMatch(type -> type instanceof Type.Computed && type.isNumber())) {
          throw TxArithmetic.ambiguous();
        }
        graph.refuse(body.node(side), TxArithmetic.unlessAmbiguous(call.text()));
      }
    }
  }

  /** Tells whether its numbers are computed or given, and so equal those of any type. */
  private static boolean equalsByValue(Set<Type> types) {
    return types.stream().anyMatch(type -> type instanceof Type.Computed && type.isNumber())
        || (types.stream().anyMatch(Type::isInput)
            && storedNumbers(types).isEmpty()
            && !types.contains(new Type.AnyFact()));
  }

  /** A given number among stored ones has taken their type, and would equal none of another. */
  private void refuseMixedNumbers(Term side, Set<Type> others) {
    Set<Type> own = types(side);
    Set<ValueType> numbers = storedNumbers(own);
    if (own.stream().anyMatch(Type::isInput)
        && (!numbers.isEmpty() || own.contains(new Type.AnyFact()))
        && others.stream().anyMatch(type -> type instanceof Type.Stored && type.isNumber())
        && (numbers.size() > 1 || !numbers.containsAll(storedNumbers(others)))
        && graph.mayHoldInput(body.node(side), budget)) {
      throw SharedVariable.refusal(
          "an input shares a variable with stored values of another type: compare numbers of two types with ==");
    }
  }

  /** An entity counts as a long. */
  private static Set<ValueType> storedNumbers(Set<Type> types) {
    Set<ValueType> numbers = new HashSet<>();
    for (Type type : types) {
      if (type instanceof Type.Stored stored && (type.isNumber() || type.isEntity())) {
        numbers.add(type.isEntity() ? ValueType.LONG : stored.type());
      }
    }
    return numbers;
  }

  /** The id of an entity that is no transaction is not the number of one. */
  private static boolean mayBeT(Set<Type> types) {
    return types.stream().noneMatch(type -> type.isAnyEntity() || type instanceof Type.AnyFact)
        && (types.isEmpty() || !types.stream().allMatch(Type::isEntity));
  }

  private void refuseUnlessTheyMeet(Set<Type> some, Set<Type> others) {
    // An input among stored numbers has taken their type.
    boolean numbers =
        Stream.concat(some.stream(), others.stream()).allMatch(t -> t.isNumber() || t.isInput());
    Set<Type> left = new HashSet<>(some);
    Set<Type> right = new HashSet<>(others);
    left.removeIf(type -> numbers && type.isInput());
    right.removeIf(type -> numbers && type.isInput());
    if (!Holdings.canMeet(left, right)) {
      throw VarveException.invalid(
          "%s is never %s: %s"
              .formatted(
                  Holdings.label(left), Holdings.label(right), Holdings.remedy(left, right)));
    }
  }

  private Set<Type> types(Term term) {
    return body.isWritten(term) || body.isDirect(term)
        ? Set.of()
        : graph.sources(body.node(term), null, budget);
  }

  private boolean isInput(Term term, List<Integer> path) {
    return body.isWritten(term)
        || body.isDirect(term)
        || graph.isInput(body.node(term), path, budget);
  }

  private static Builtin comparing(
      Builtin function, List<Side> sides, int[] transactions, boolean looksUp) {
    boolean ofTransactions = sides.stream().anyMatch(Side::asTransaction);
    Builtin.Implementation implementation =
        args -> {
          boolean besideOne = false;
          for (int place : transactions) {
            Object value = args.value(place);
            besideOne |=
                TxArithmetic.isTransaction(
                    value instanceof List<?> range && !range.isEmpty() ? range.getFirst() : value);
          }
          @Nullable Object[] held = new Object[sides.size()];
          for (int i = 0; i < held.length; i++) {
            Side side = sides.get(i);
            Object value = args.held().get(i);
            Object raw = side.raw() < 0 ? value : args.held().get(side.raw());
            if (side.asTransaction() && besideOne) {
              value = TxArithmetic.unlessNamed(Nil.wrap(value), Nil.wrap(raw), looksUp && i == 0);
              raw = TxArithmetic.entities(Nil.wrap(raw), looksUp && i == 0);
            }
            held[i] =
                side.raw() >= 0
                        || (side.byValue() && value instanceof Number)
                        || (side.membersByValue() && value instanceof List)
                    ? new Operand(raw, value, side.lookedUp())
                    : value;
          }
          return function.implementation().apply(args.with(Arrays.asList(held)));
        };
    // Under another name, the comparison gives no hint that would take a number for an id.
    return new Builtin(
        function.name() + (ofTransactions ? OF_TRANSACTIONS : ""),
        sides.size(),
        sides.size(),
        false,
        implementation);
  }
}
