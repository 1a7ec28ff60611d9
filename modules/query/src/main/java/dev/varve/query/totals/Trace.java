package dev.varve.query.totals;

import dev.varve.model.Attribute;
import dev.varve.model.BuiltIns;
import dev.varve.model.Keyword;
import dev.varve.query.ast.Body;
import dev.varve.query.ast.Clause;
import dev.varve.query.ast.Find;
import dev.varve.query.ast.Obstacles;
import dev.varve.query.ast.Probe;
import dev.varve.query.ast.Rule;
import dev.varve.query.ast.Source;
import dev.varve.query.ast.Syntax;
import dev.varve.query.value.Term;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows one total's variable back to the facts, slots, branches and given rows that its value is
 * made of. It ends with the variables that name such a source. Where a rule does not show its
 * source, the rule is replaced by one that has it as a further parameter.
 */
final class Trace {
  /** How a variable's value reaches the total. */
  enum Way {
    UNCHANGED,
    /** A function takes it, and so may make one number of two values. */
    IN_CALL,
    /** It picks a constant or a given row, as a claim's status picks its fee. */
    PICKS
  }

  record Step(Term term, Way way) {}

  /**
   * What lies behind a value.
   *
   * @param entities those of its facts, each in the outermost body that knows it
   * @param stored whether a fact does, in every branch
   */
  record Origin(Set<Term> entities, boolean stored) {
    static final Origin GIVEN = new Origin(Set.of(), false);
    static final Origin STORED = new Origin(Set.of(), true);

    Origin and(Origin other) {
      Set<Term> all = new HashSet<>(entities);
      all.addAll(other.entities);
      return new Origin(all, stored || other.stored);
    }
  }

  /** The functions whose further arguments are no amounts. */
  private static final Set<String> OF_ONE_AMOUNT = Set.of("round", "nth", "get-else", "get-some");

  private record Branch(Frame frame, Origin origin) {}

  /** A rule that gives its source, and the parameters that name it without that, if any do. */
  private static final class Traced {
    final Rule rule;
    @Nullable Set<Integer> shownBy;

    Traced(Rule written) {
      rule = new Rule(written.name, new Obstacles());
      rule.required.or(written.required);
    }
  }

  /** What the text lacks: names for {@code :with}, and what it takes to bind them. */
  final Set<String> missing = new LinkedHashSet<>();

  final Set<String> steps = new LinkedHashSet<>();

  /** The variables of the query that some branch needs. */
  final Set<Term> required = new LinkedHashSet<>();

  /** The terms of given rows, by the key that {@link Totals#checkOf} takes. */
  final Map<Object, List<Term>> givenRows = new HashMap<>();

  /** A clause that gives the values of different entities in turn. */
  @Nullable String merging;

  /** A clause of which one branch reads more entities than another. */
  @Nullable String uneven;

  /** The column of a given row that several facts may pick. */
  @Nullable String picked;

  /** Whether nothing says which of the query's entities a given value counts for. */
  boolean isUnowned;

  /** Whether a rule that gives what picks the value hides what leads to that. */
  boolean hidesPicker;

  /** The variables outside the source that the value may count for too. */
  final Set<Term.Variable> doubted = new LinkedHashSet<>();

  /** Whether a recursion gives a value of its own to each of its results. */
  boolean recurs;

  /** Whether the source that a rule gives also has what the value only may count for. */
  boolean isWidened;

  private final Totals.Query query;
  private final Find.Aggregated total;
  private final boolean ofDistinct;
  private final boolean picks;
  private final boolean doubts;
  private final Pickers pickers;
  private final Frame top;
  private final Origin origin;
  private final Map<List<Object>, Traced> rules = new HashMap<>();
  private final Map<List<Object>, List<Branch>> visits = new HashMap<>();
  private final Map<List<Object>, Long> labels = new HashMap<>();
  private final Map<Term, String> branching = new HashMap<>();

  /**
   * Follows the value.
   *
   * @param picks whether it may have no fact behind it, and so counts once for whatever picks it
   * @param doubts whether to look for all that a fee or a rate may count for
   */
  private Trace(
      Totals.Query query,
      Body body,
      Find.Aggregated total,
      boolean ofDistinct,
      boolean picks,
      boolean doubts) {
    this.doubts = doubts;
    this.query = query;
    this.total = total;
    this.ofDistinct = ofDistinct;
    this.picks = picks;
    this.pickers = new Pickers(query, this);
    this.top = new Frame(body, null, null);
    this.origin = orAnyMatch(top, follow(top, total.variable(), Way.UNCHANGED));
    if (top.source.isEmpty() && !origin.stored()) {
      // A constant counts once for each value of the variables of :with.
      query.find().with().forEach(top::keep);
    }
    Set<Term.Variable> sure = Set.copyOf(top.source);
    doubted.addAll(pickersOf(top));
    doubted.addAll(top.source);
    top.source.retainAll(sure);
    doubted.removeIf(one -> top.source.contains(one) || query.isApart(one));
    hidesPicker |= !doubted.stream().allMatch(this::isNamed);
  }

  static Trace of(Totals.Query query, Body body, Find.Aggregated total, boolean ofDistinct) {
    Trace ofFacts = new Trace(query, body, total, ofDistinct, false, true);
    return ofFacts.isStored() ? ofFacts : new Trace(query, body, total, ofDistinct, true, true);
  }

  /** Follows the same text to its narrowest source. Its new variables come after this one's. */
  Trace narrowest() {
    Body same = new Body(top.written.head(), top.written.clauses(), body().variables());
    return new Trace(query, same, total, ofDistinct, picks, false);
  }

  /** Returns the uses of rules that were made to give a source. */
  List<Clause> newUses() {
    return top.clauses.stream()
        .filter(one -> one instanceof Clause.Use && !top.written.clauses().contains(one))
        .toList();
  }

  boolean isStored() {
    return origin.stored();
  }

  boolean hasHiddenBranches() {
    return !branching.isEmpty();
  }

  boolean isLacking() {
    return !missing.isEmpty() || merging != null;
  }

  Body body() {
    return top.body();
  }

  List<Term.Variable> source() {
    return List.copyOf(top.source);
  }

  /** Returns those that name the source or may do so, as far as the caller can write them. */
  List<String> named(Predicate<Term> which) {
    return Stream.of(required, top.source, doubted)
        .<Term>flatMap(Set::stream)
        .filter(term ->
            isNamed(term)
                && which.test(term)
                && !query.singles().get(((Term.Variable) term).slot()))
        .map(term -> ((Term.Variable) term).name().text())
        .distinct()
        .toList();
  }

  /** Returns the variables that pick the value, if only what leads to them is in doubt. */
  List<String> pickersBeforeDoubts() {
    List<Term> open =
        top.pickers.stream()
            .filter(one -> one instanceof Term.Variable && !isCounted(top, one))
            .toList();
    return open.containsAll(doubted) || !open.stream().allMatch(this::isNamed)
        ? List.of()
        : open.stream().map(one -> ((Term.Variable) one).name().text()).distinct().toList();
  }

  /** Returns a name for each of the others, with what it takes to bind that. */
  Map<String, String> unnamed() {
    Map<String, String> all = new LinkedHashMap<>();
    Set<String> uses = new HashSet<>();
    for (Term.Variable one :
        Stream.concat(top.source.stream(), doubted.stream())
            .filter(one -> !isNamed(one))
            .toList()) {
      if (branching.containsKey(one) && !uses.add(branching.get(one))) {
        continue;
      }
      String name =
          branching.containsKey(one)
              ? "?label" + (all.isEmpty() ? "" : all.size())
              : one.name().text();
      all.put(
          name,
          branching.containsKey(one)
              ? "have "
                  + branching.get(one)
                  + " give what tells its values apart as "
                  + name
                  + ", such as a label that each branch grounds"
              : "have the rule that binds " + name + " give it");
    }
    return all;
  }

  private boolean isNamed(Term term) {
    return term instanceof Term.Variable variable && variable.slot() < query.written();
  }

  private Origin follow(Frame frame, Term term, Way way) {
    if (!(term instanceof Term.Variable value)) {
      return Origin.GIVEN;
    }
    Origin known = frame.followed.putIfAbsent(new Step(value, way), Origin.GIVEN);
    if (known != null) {
      return known;
    }
    query.context().budget().work(frame.clauses.size());
    // Of several clauses that share the value, one says whose it is, and the others only test it.
    Clause.Pattern fact =
        facts(frame)
            .filter(one -> one.terms().lastIndexOf(value) > Probe.E)
            .min(Comparator.comparingInt(one -> doubt(frame, one, value)))
            .orElse(null);
    Origin found =
        fact == null || doubt(frame, fact, value) > 0 ? made(frame, value, way) : Origin.GIVEN;
    if (fact != null && !found.stored()) {
      found = found.and(fact(frame, fact, value, way));
    }
    boolean isEntity =
        !found.stored() && facts(frame).anyMatch(one -> one.at(Probe.E).equals(value));
    if (isEntity) {
      frame.keep(value);
    } else if (!found.stored()) {
      found = found.and(given(frame, value));
    }
    // An entity that is only named, such as a stage, picks for whichever facts lead to it.
    boolean picksForItself =
        way == Way.PICKS
            && facts(frame).anyMatch(one -> one.at(Probe.E).equals(value) && !isName(frame, one));
    if (!found.stored() && !picksForItself && frame.written.head().contains(value)) {
      frame.asks.add(new Step(value, way));
    }
    found = isEntity ? found.and(Origin.STORED) : found;
    frame.followed.put(new Step(value, way), found);
    return found;
  }

  /**
   * Ranks a pattern by its entity: counted, any other, one to a group, a blank, or a single one.
   */
  private int doubt(Frame frame, Clause.Pattern fact, Term value) {
    Frame.Found entity = frame.outermost(fact.at(Probe.E));
    boolean isGroup = entity.isInQuery() && query.groups().contains(entity.term());
    boolean isCounted = entity.isInQuery() && query.find().variables().contains(entity.term());
    Attribute attribute = isGroup ? attribute(frame, fact) : null;
    int rank;
    if (attribute != null && !attribute.many()) {
      rank = 2;
    } else if (isCounted) {
      rank = 0;
    } else {
      rank =
          isApart(entity) || entity.term() instanceof Term.Constant
              ? 4
              : entity.term() instanceof Term.Blank ? 3 : 1;
    }
    return (fact.at(Probe.V).equals(value) ? 0 : 10) + 2 * rank + (isHistory(fact) ? 1 : 0);
  }

  private Origin fact(Frame frame, Clause.Pattern fact, Term.Variable value, Way way) {
    Attribute attribute = attribute(frame, fact);
    boolean isValue = fact.at(Probe.V).equals(value);
    if (way == Way.PICKS
        && isValue
        && attribute != null
        && attribute.isUnique()
        && !isName(frame, fact)
        && !isHistory(fact)) {
      frame.keep(value);
      return Origin.STORED;
    }
    // With the stored value in :with, a blank entity asks for the distinct values.
    boolean mayBeDistinct = isValue && isInWith(frame, value);
    boolean inText = isValue && way != Way.PICKS && !mayBeDistinct;
    Term entity = fact.at(Probe.E);
    frame.marks.add(fact.source());
    boolean isLost = entity instanceof Term.Blank && !mayBeDistinct;
    Term owner = keep(frame, fact, entity, "entity", inText || isLost);
    keep(frame, fact, fact.at(Probe.A), "attribute", inText);
    if (isHistory(fact)) {
      keep(frame, fact, fact.at(Probe.TX), "transaction", inText);
    }
    if ((way != Way.UNCHANGED || !isValue)
        && (attribute == null || attribute.many() || isHistory(fact))) {
      keep(frame, fact, fact.at(Probe.V), "value", inText && attribute != null && attribute.many());
    }
    // A name or a transaction's time belongs to whichever facts lead to it.
    if (attribute != null
        && (attribute.id() == BuiltIns.IDENT || attribute.id() == BuiltIns.TX_INSTANT)
        && (query.aggregatesSeveral() || !isInWith(frame, entity))) {
      follow(frame, entity, Way.PICKS);
    }
    return inText ? new Origin(Set.of(owner), true) : Origin.STORED;
  }

  /** Follows the calls and the rules that bind a variable. */
  private Origin made(Frame frame, Term.Variable value, Way way) {
    Origin found = Origin.GIVEN;
    for (int i = 0; i < frame.written.clauses().size(); i++) {
      Clause clause = frame.written.clauses().get(i);
      if (clause instanceof Clause.Call call && call.binds().get(value.slot())) {
        found = found.and(call(frame, i, call, value, way));
      } else if (clause instanceof Clause.Use use
          && !use.negated()
          && use.args().contains(value)
          && !frame.asking.contains(i)) {
        found = found.and(use(frame, i, use.args().indexOf(value), way));
      }
    }
    return found;
  }

  private Origin call(Frame frame, int index, Clause.Call call, Term value, Way way) {
    Way inner = way == Way.UNCHANGED && Frame.copy(call) == null ? Way.IN_CALL : way;
    mark(frame, call, value);
    Origin found = Origin.GIVEN;
    if (call.function().name().startsWith("get-")) {
      boolean inText = way != Way.PICKS;
      Term owner = keep(frame, call, call.args().get(1), "entity", inText);
      call.attributes().forEach(one -> keep(frame, call, one, "attribute", inText));
      found = inText ? new Origin(Set.of(owner), true) : Origin.STORED;
    }
    int first = found.stored() ? 2 + call.attributes().size() : 0;
    boolean hasNumber = false;
    for (Term arg : call.args().subList(first, call.args().size())) {
      Origin own = follow(frame, arg, inner);
      hasNumber |=
          !own.stored()
              && mayBeOwnNumber(frame, arg)
              && (call.args().size() > 1 || isStated(frame.outermost(arg)));
      found = found.and(own);
    }
    if (hasNumber && !OF_ONE_AMOUNT.contains(call.function().name())) {
      frame.own();
    }
    if (Objects.requireNonNull(call.binding()).isSingle()) {
      return found;
    }
    merging = found.entities().size() > 1 ? call.text() : merging;
    if (way != Way.PICKS && !ofDistinct) {
      frame.clauses.set(index, Repeats.ofMembers(total, call));
    }
    return found.and(row(frame, call.binding().terms(), !found.stored()));
  }

  /**
   * Two branches that compute the same from one fact give one value. But a fee or a rate is its
   * branch's own, even if another branch has an equal one.
   */
  private void mark(Frame frame, Clause.Call call, Term value) {
    if (picks || call.args().stream().allMatch(Term.Constant.class::isInstance)) {
      frame.own();
    } else if (call.function().name().equals("get-else")) {
      frame.marks.add(call.source());
    } else if (Frame.copy(call) == null) {
      frame.marks.add(frame.shape(call, value));
    }
  }

  /** Tells whether a value is a constant or an argument, and so is computed from no fact. */
  private boolean isStated(Frame.Found found) {
    return !(found.term() instanceof Term.Variable value)
        || (found.isInQuery() && query.arguments().stream().anyMatch(row -> row.contains(value)))
        || found.frame().written.clauses().stream()
            .anyMatch(clause ->
                clause instanceof Clause.Call call
                    && call.binds().get(value.slot())
                    && call.args().stream().allMatch(Term.Constant.class::isInstance));
  }

  /** A word, such as a unit, is none. Nor is a value that the caller has from a fact. */
  private boolean mayBeOwnNumber(Frame frame, Term arg) {
    Frame.Found found = frame.outermost(arg);
    return found.term() instanceof Term.Constant(Object value)
        ? !(value instanceof String || value instanceof Keyword)
        : facts(found.frame()).noneMatch(fact -> fact.terms().contains(found.term()));
  }

  /**
   * Returns the variables of a body that its fees and rates may count for, but for those that the
   * others decide.
   */
  private List<Term.Variable> pickersOf(Frame frame) {
    Set<Term.Variable> all = doubts ? pickers.of(frame) : Set.of();
    for (Term.Variable one : all) {
      boolean isOpen = !pickers.isSettled(frame, one) && !isTaken(frame, one);
      for (int i = 0; isOpen && i < frame.written.clauses().size(); i++) {
        Clause clause = frame.written.clauses().get(i);
        if (pickers.picksInside(frame, clause, one)) {
          use(frame, i, Frame.termsOf(clause).indexOf(one), Way.PICKS);
          hidesPicker = true;
        }
      }
      if (frame.written.head().contains(one)) {
        frame.pickingParameters.add(one);
      }
    }
    Predicate<Term> isKnown = term -> all.contains(term) || isCounted(frame, term);
    return all.stream().filter(one -> !pickers.isDecided(frame, one, isKnown)).toList();
  }

  /** Tells whether the query counts the value for each of a term's own, or has to. */
  boolean isCounted(Frame frame, Term term) {
    Frame.Found found = frame.outermost(term);
    return term instanceof Term.Variable
        && (isInWith(frame, term) || (found.isInQuery() && required.contains(found.term())));
  }

  /** Follows the lists of tuples and the arguments that bind a variable. */
  private Origin given(Frame frame, Term.Variable value) {
    List<Map.Entry<Object, List<Term>>> rows = new ArrayList<>();
    for (Clause clause : frame.clauses) {
      if (clause instanceof Clause.Pattern pattern && source(pattern) instanceof Source.Tuples) {
        rows.add(Map.entry(Totals.keyOf(pattern), pattern.terms()));
      }
    }
    for (int i = 0; frame.caller == null && i < query.arguments().size(); i++) {
      rows.add(
          Map.entry(i, query.singles().get(value.slot()) ? List.of() : query.arguments().get(i)));
    }
    rows.removeIf(row -> !row.getValue().contains(value));
    Origin found = Origin.GIVEN;
    for (Map.Entry<Object, List<Term>> each : rows) {
      frame.marks.add(each.getKey());
      each.getValue().stream().filter(Term.Constant.class::isInstance).forEach(frame::keep);
      frame.keep(value);
      if (isTaken(frame, value)) {
        givenRows.put(each.getKey(), each.getValue());
        found = found.and(row(frame, each.getValue(), true));
      } else if (each.getValue().stream().noneMatch(column -> isTaken(frame, column))) {
        found = found.and(row(frame, each.getValue(), true));
      }
    }
    return found;
  }

  /** Notes that the columns of a row tell it from the others. */
  private Origin row(Frame frame, List<Term> columns, boolean isGiven) {
    Origin found = Origin.GIVEN;
    for (Term column : columns.stream().filter(Term.Variable.class::isInstance).toList()) {
      if (isGiven && !isTaken(frame, column)) {
        frame.pickers.add(column);
      }
      if (!picks || !isGiven || isTaken(frame, column)) {
        frame.keep(column);
        continue;
      }
      Origin own = pick(frame, column);
      // A column that only a test ties to facts is in :with to tell equal rows apart.
      boolean isPicked = own.stored() && !(query.aggregatesSeveral() && isInWith(frame, column));
      for (Clause clause : isPicked ? List.<Clause>of() : frame.written.clauses()) {
        if (clause instanceof Clause.Call test
            && test.binding() == null
            && test.args().contains(column)) {
          for (Term other : test.args().stream().filter(arg -> !columns.contains(arg)).toList()) {
            own = own.and(pick(frame, other));
          }
        }
      }
      if (frame.source.contains(column) || !own.stored()) {
        frame.keep(column);
      } else if (frame.caller == null) {
        picked = ((Term.Variable) column).name().text();
      }
      found = found.and(own);
    }
    return found;
  }

  /** Tells whether a variable is a part of the value, and does more than pick it. */
  static boolean isTaken(Frame frame, Term term) {
    return Stream.of(Way.UNCHANGED, Way.IN_CALL)
        .anyMatch(way -> frame.followed.containsKey(new Step(term, way)));
  }

  /** A variable in {@code :with} says that the value counts once for each of its own. */
  private Origin pick(Frame frame, Term term) {
    if (!isInWith(frame, term)) {
      return follow(frame, term, Way.PICKS);
    }
    frame.keep(term);
    return Origin.STORED;
  }

  /** If nothing says what a given value counts for, any entity of its body may be meant. */
  private Origin orAnyMatch(Frame frame, Origin found) {
    if (picks && !found.stored() && query.find().with().isEmpty()) {
      isUnowned |= frame.caller == null;
      frame.written.clauses().stream()
          .flatMap(clause -> Frame.termsOf(clause).stream())
          .filter(one -> !isTaken(frame, one))
          .forEach(frame.pickers::add);
      if (frame.caller == null) {
        query.arguments().forEach(frame.pickers::addAll);
      }
      Map<List<Object>, Boolean> known = new HashMap<>();
      for (Clause clause : frame.written.clauses()) {
        for (Term entity : entities(frame, clause, known)) {
          keep(frame, clause, entity, "entity", entity instanceof Term.Blank);
        }
      }
    }
    return found;
  }

  /** Returns the terms of a clause that may stand for several entities. */
  private List<Term> entities(Frame frame, Clause clause, Map<List<Object>, Boolean> known) {
    query.context().budget().tick();
    List<Term> all = new ArrayList<>();
    if (clause instanceof Clause.Pattern fact && isFact(fact)) {
      all.add(fact.at(Probe.E));
      Attribute attribute = attribute(frame, fact);
      boolean isCounted = query.aggregatesSeveral() && isApart(frame.outermost(all.getFirst()));
      if (attribute != null
          && attribute.isRef()
          && attribute.many()
          && !isCounted
          && fact.at(Probe.V) instanceof Term.Variable) {
        all.add(fact.at(Probe.V));
      }
    } else if (clause instanceof Clause.Use use && !use.negated()) {
      IntStream.range(0, use.args().size())
          .filter(place -> givesEntity(frame, use, place, known))
          .forEach(place -> all.add(use.args().get(place)));
    }
    return all;
  }

  private boolean givesEntity(
      Frame frame, Clause.Use use, int place, Map<List<Object>, Boolean> known) {
    List<Object> key = List.of(use.rule(), place);
    if (known.putIfAbsent(key, false) == null) {
      for (Body body : use.rule().bodies) {
        Frame inner = new Frame(body, use, frame);
        Term parameter = body.head().get(place);
        if (body.clauses().stream()
            .anyMatch(one -> entities(inner, one, known).contains(parameter))) {
          known.put(key, true);
        }
      }
    }
    return known.getOrDefault(key, false);
  }

  private Origin use(Frame frame, int index, int place, Way way) {
    Clause.Use now = (Clause.Use) frame.clauses.get(index);
    // A rule of a recursion that is still being followed has no bodies yet, and gives one source.
    boolean isOpen = now.rule().bodies.isEmpty();
    Clause.Use use = isOpen ? (Clause.Use) frame.written.clauses().get(index) : now;
    if (use.rule().bodies.isEmpty()) {
      return Origin.STORED;
    }
    List<Object> key = List.of(use.rule(), place, way);
    boolean isFirst = !rules.containsKey(key);
    Traced traced = rules.computeIfAbsent(key, unused -> new Traced(use.rule()));
    List<Branch> branches = branches(frame, use, key, place, way);
    if (isFirst) {
      List<Frame> frames = branches.stream().map(Branch::frame).toList();
      traced.shownBy = shownBy(frames);
      for (Frame each : frames) {
        traced.rule.bodies.add(
            each.givingSource(labels.computeIfAbsent(each.kind(), unused -> (long) labels.size())));
      }
    }
    if (!isOpen) {
      keepSource(frame, index, use, traced, branches);
      keepResults(frame, index, place, way);
    }
    frame.asking.add(index);
    Origin found = inTurn(frame, use, branches);
    frame.asking.remove(index);
    if (way != Way.PICKS) {
      notePickers(frame, (Clause.Use) frame.written.clauses().get(index), branches);
    }
    return found;
  }

  /** Any argument may choose among branches that have numbers of their own. */
  private void notePickers(Frame frame, Clause.Use use, List<Branch> branches) {
    for (Branch branch : branches) {
      Frame inner = branch.frame();
      if (inner.isOwn()) {
        frame.own();
      }
      for (int i = 0; i < use.args().size(); i++) {
        Term parameter = inner.written.head().get(i);
        if (!isTaken(inner, parameter)
            && !pickers.isSettled(inner, parameter)
            && (inner.pickingParameters.contains(parameter)
                || (inner.isOwn() && use.rule().bodies.size() > 1))) {
          frame.pickers.add(use.args().get(i));
        }
      }
    }
  }

  private void keepSource(
      Frame frame, int index, Clause.Use use, Traced traced, List<Branch> branches) {
    Set<Integer> shownBy = traced.shownBy;
    if (shownBy != null
        && shownBy.stream().noneMatch(i -> use.args().get(i) instanceof Term.Blank)) {
      shownBy.forEach(i -> frame.keep(use.args().get(i)));
      frame.marks.addAll(
          branches.stream().flatMap(branch -> branch.frame().marks.stream()).toList());
    } else {
      Term.Variable source = frame.newSource();
      frame.clauses.set(
          index,
          new Clause.Use(
              use.text(),
              traced.rule,
              Stream.concat(use.args().stream(), Stream.of(source)).toList(),
              false));
      frame.keep(source);
      if (frame.use == null) {
        branching.put(source, use.text());
      } else if (frame.recurring == null
          && Rule.reachableFrom(List.of(use)).contains(frame.use.rule())) {
        frame.recurring = source;
      }
    }
  }

  /**
   * A recursion hands on only the source of its first value. What it computes on the way, or hands
   * on from no fact, belongs to each of its results, which its other parameters name.
   */
  private void keepResults(Frame frame, int index, int place, Way way) {
    Clause.Use written = (Clause.Use) frame.written.clauses().get(index);
    if (!written.rule().isRecursive() || place >= written.args().size()) {
      return;
    }
    if (frame.recurring != null) {
      recurs |= way != Way.PICKS && !written.args().get(place).equals(frame.value);
      return;
    }
    recurs |= picks;
    Clause.Use use = (Clause.Use) frame.clauses.get(index);
    List<Term> args = new ArrayList<>(use.args());
    for (int i = 0; recurs && i < written.args().size(); i++) {
      if (args.get(i) instanceof Term.Blank) {
        args.set(i, frame.newSource());
        if (frame.caller == null) {
          branching.put(args.get(i), use.text());
        }
      }
      if (i != place) {
        frame.keep(args.get(i));
      }
    }
    frame.clauses.set(index, new Clause.Use(use.text(), use.rule(), List.copyOf(args), false));
  }

  /** Follows each body. A recursion ends once its parameters stand for nothing new. */
  private List<Branch> branches(Frame frame, Clause.Use use, List<Object> key, int place, Way way) {
    List<Object> visit = new ArrayList<>(key);
    for (Term arg : use.args()) {
      Frame.Found found = frame.outermost(arg);
      visit.add(
          found.isInQuery() || found.term() instanceof Term.Constant
              ? found.term()
              : Term.Blank.BLANK);
    }
    List<Branch> branches = new ArrayList<>();
    List<Branch> known = visits.putIfAbsent(visit, branches);
    for (Body body : known == null ? use.rule().bodies : List.<Body>of()) {
      Frame inner = new Frame(body, use, frame);
      inner.value = body.head().get(place);
      Origin found = follow(inner, body.head().get(place), way);
      if (picks && !found.stored() && !inner.marks.isEmpty()) {
        for (Term other : body.head()) {
          found = isTaken(inner, other) ? found : found.and(pick(inner, other));
        }
        found = orAnyMatch(inner, found);
      }
      int sure = inner.source.size();
      pickersOf(inner).stream().filter(one -> !body.head().contains(one)).forEach(inner::keep);
      isWidened |= inner.source.size() > sure;
      branches.add(new Branch(inner, found));
    }
    return List.copyOf(known == null ? branches : known);
  }

  /** Two branches that read different entities give one row if the two values are equal. */
  private Origin inTurn(Frame frame, Clause.Use use, List<Branch> branches) {
    Set<Term> all = new HashSet<>();
    boolean stored = true;
    for (Branch branch : branches) {
      Origin own = branch.origin();
      for (Step ask : branch.frame().asks) {
        Term arg = use.args().get(branch.frame().written.head().indexOf(ask.term()));
        if (arg instanceof Term.Constant) {
          frame.keep(arg);
        }
        own = own.and(ask.way() == Way.PICKS ? pick(frame, arg) : follow(frame, arg, ask.way()));
      }
      if (!all.containsAll(own.entities()) && !own.entities().containsAll(all)) {
        merging = use.text();
      } else if (!all.isEmpty() && !own.entities().isEmpty() && !all.equals(own.entities())) {
        uneven = use.text();
      }
      all.addAll(own.entities());
      stored &= own.stored();
    }
    return new Origin(all, stored);
  }

  /**
   * Returns the parameters that name the source in every body, or null if none do. Bodies that read
   * different things need a label each.
   */
  private static @Nullable Set<Integer> shownBy(List<Frame> frames) {
    Set<Set<Integer>> places = new HashSet<>();
    for (Frame each : frames) {
      if (!each.clauses.equals(each.written.clauses())
          || !each.written.head().containsAll(each.source)) {
        return null;
      }
      places.add(Set.copyOf(each.source.stream().map(each.written.head()::indexOf).toList()));
    }
    if (places.size() > 1) {
      return null;
    }
    Set<Integer> shownBy = new TreeSet<>(places.iterator().next());
    if (frames.stream().map(Frame::kind).distinct().count() == 1) {
      return shownBy;
    }
    for (int place : IntStream.range(0, frames.getFirst().written.head().size()).toArray()) {
      List<Object> given =
          frames.stream().flatMap(each -> Stream.ofNullable(each.label(place))).toList();
      if (Set.copyOf(given).size() == frames.size()
          && given.stream().map(Object::getClass).distinct().count() == 1
          && !isTaken(frames.getFirst(), frames.getFirst().written.head().get(place))) {
        shownBy.add(place);
        return shownBy;
      }
    }
    return null;
  }

  /**
   * Notes a part of a fact, and returns the term that stands for it.
   *
   * @param inText whether {@code :find} or {@code :with} has to have it
   */
  private Term keep(Frame frame, Clause fact, Term term, String part, boolean inText) {
    Term kept = term;
    for (Clause clause : frame.clauses) {
      Term copy = Frame.copy(clause);
      if (copy != null
          && ((Clause.Call) clause).args().contains(term)
          && (isApart(frame.outermost(copy))
              || (frame.outermost(copy).isInQuery() && !isApart(frame.outermost(kept))))) {
        kept = copy;
      }
    }
    frame.keep(kept);
    Frame.Found found = frame.outermost(kept);
    if (inText && found.isInQuery()) {
      required.add(found.term());
    }
    if (inText && found.term() instanceof Term.Variable variable && !isApart(found)) {
      missing.add(variable.name().text());
      if (!found.isInQuery() || !isNamed(variable)) {
        Clause.Use inside = found.frame().use;
        steps.add(
            "have %s give the %s of %s as %s"
                .formatted(
                    inside == null ? "its rule" : inside.text(),
                    part,
                    fact.text(),
                    variable.name()));
      }
    } else if (inText && found.term() instanceof Term.Blank) {
      missing.add("?" + part);
      steps.add("bind ?" + part + " to the " + part + " of " + fact.text());
    }
    return found.term();
  }

  private boolean isApart(Frame.Found found) {
    return found.isInQuery() && query.isApart(found.term());
  }

  private boolean isInWith(Frame frame, Term term) {
    Frame.Found found = frame.outermost(term);
    return found.isInQuery() && query.find().with().contains(found.term());
  }

  Stream<Clause.Pattern> facts(Frame frame) {
    return frame.written.clauses().stream()
        .flatMap(clause ->
            clause instanceof Clause.Pattern pattern && isFact(pattern)
                ? Stream.of(pattern)
                : Stream.empty());
  }

  boolean isFact(Clause.Pattern pattern) {
    return source(pattern) instanceof Source.Facts;
  }

  @Nullable Attribute attribute(Frame frame, Clause.Pattern fact) {
    return frame.outermost(fact.at(Probe.A)).term() instanceof Term.Constant(Object name)
        ? query.attributes().apply(fact.source(), name).stream().findFirst().orElse(null)
        : null;
  }

  private boolean isName(Frame frame, Clause.Pattern fact) {
    Attribute attribute = attribute(frame, fact);
    return attribute != null && attribute.id() == BuiltIns.IDENT;
  }

  boolean isHistory(Clause.Pattern fact) {
    return source(fact) instanceof Source.Facts facts && facts.history();
  }

  private Source source(Clause.Pattern pattern) {
    return Syntax.at(pattern.text(), () -> query.context().source(pattern.source()));
  }
}
