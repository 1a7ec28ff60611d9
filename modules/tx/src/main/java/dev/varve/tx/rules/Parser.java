package dev.varve.tx.rules;

import dev.varve.db.Db;
import dev.varve.db.rights.RightsSchema;
import dev.varve.model.Attribute;
import dev.varve.model.BuiltIns;
import dev.varve.model.Coercion;
import dev.varve.model.ConflictException;
import dev.varve.model.ConstraintKind;
import dev.varve.model.Ids;
import dev.varve.model.Instants;
import dev.varve.model.Keyword;
import dev.varve.model.Symbol;
import dev.varve.model.TimeZoneVersions;
import dev.varve.model.TxRequest;
import dev.varve.model.Unordered;
import dev.varve.model.ValueType;
import dev.varve.tx.Declared;
import dev.varve.tx.GivenName;
import dev.varve.tx.Limits;
import dev.varve.tx.Place;
import dev.varve.tx.functions.Calls;
import dev.varve.tx.protocol.EncodedRequest;
import dev.varve.tx.protocol.RowKeys;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Flattens a request into a {@link Plan}.
 *
 * <pre>
 * operation = map | [db/add e a v] | [db/retract e a v?] | [db/retractEntity e]
 *           | [db/cas e a old new] | [db/unchangedSince e t] | [db/adoptTimeZones version]
 *           | [db/enableRights] | [db/setPolicy rules] | [db/withhold e a t v?]
 *           | [db/release e a t v?] | [db/enableConstraints] | [function argument*]
 *           | [db/rowKeys (attribute count)*]
 * map       = {db/id e, attribute values, namespace/_name entities, db/ensure specs}
 * </pre>
 */
final class Parser {
  private static final Set<String> BUILT_IN =
      Set.of(
          "db/add",
          "db/retract",
          "db/retractEntity",
          "db.fn/retractEntity",
          "db/cas",
          "db.fn/cas",
          "db/unchangedSince",
          "db/adoptTimeZones",
          "db/enableConstraints",
          RowKeys.OPERATION,
          PolicyOperations.ENABLE,
          PolicyOperations.SET,
          PolicyOperations.WITHHOLD,
          PolicyOperations.RELEASE);

  private static final String ROW_KEYS =
      "[db/rowKeys (attribute count)*], first, which counts each later operation";

  private final Db db;
  private final @Nullable Calls minded;
  private final Plan plan;
  private final ValueReader reader;
  private int callDepth;
  private int calls;

  /** The request's {@link RowKeys}, and the key of the row that is being read, if it has one. */
  private @Nullable List<?> rowKeys;

  private @Nullable Attribute rowKey;

  /** Takes what makes its calls, if the data {@link #callsFunctions}. */
  Parser(Db db, @Nullable Calls minded, Plan plan) {
    this.db = db;
    this.minded = minded;
    this.plan = plan;
    this.reader = new ValueReader(db, plan, this::map);
  }

  static boolean callsFunctions(List<?> data) {
    for (Object operation : data) {
      if (isCall(operation)) {
        return true;
      }
    }
    return false;
  }

  static boolean isCall(@Nullable Object operation) {
    return operation instanceof List<?> list
        && !list.isEmpty()
        && !BUILT_IN.contains(GivenName.of(list.getFirst()));
  }

  void request(TxRequest request) {
    List<?> mark = RowKeys.of(request.data());
    if (mark != null) {
      rowKeys = RowKeys.keys(mark, request.data().size() - 1);
      expect(rowKeys != null, ROW_KEYS, mark, Place.DATA.at(0));
      plan.rows = new KeyedRows();
    }
    operations(request.data(), Place.DATA);
    if (plan.definesBuiltIns && (request.data().size() > 1 || calls > 0)) {
      throw Place.DATA.invalid(
          "db/enableRights must be alone in its transaction, as must db/enableConstraints");
    }
  }

  private void operations(List<?> data, Place parent) {
    int position = 0;
    for (Object operation : data) {
      Place place = parent.at(position++);
      if (rowKeys != null && parent.equals(Place.DATA)) {
        if (position == 1) {
          continue;
        }
        Object key = rowKeys.get(position - 2);
        rowKey = key == null ? null : reader.attribute(key, place);
      }
      switch (operation) {
        case Map<?, ?> map -> map(map, place);
        case Unordered set -> throw ValueReader.noOrder(set, "an operation", place);
        case List<?> list when !list.isEmpty() -> list(list, place);
        case null, default ->
            throw place.invalid(
                Coercion.describe(operation)
                    + " is not an operation: give a map, or a list such as [db/add e a v]");
      }
      Limits.check("the number of operations", plan.size() + calls, Limits.FACTS);
    }
  }

  private void list(List<?> op, Place place) {
    String name = GivenName.of(op.getFirst());
    switch (name) {
      case "db/add" -> {
        expect(op.size() == 4, "[db/add entity attribute value]", op, place);
        String attribute = GivenName.of(op.get(2));
        if (attribute.equals("db/ensure")) {
          ensure(reader.entity(op.get(1), place), op.get(3), place);
        } else if (!isPassedOver(attribute, op.get(3), place)) {
          Attribute known = reader.attribute(op.get(2), place);
          add(reader.entity(op.get(1), place), known, reader.value(known, op.get(3), place), place);
        }
      }
      case "db/retract" -> {
        expect(op.size() == 3 || op.size() == 4, "[db/retract entity attribute value?]", op, place);
        Attribute attribute = changeable(op.get(2), place);
        Ref entity = reader.entity(op.get(1), place);
        Object value = op.size() == 3 ? null : reader.value(attribute, op.get(3), place);
        plan.retracts.add(new Plan.Retract(entity, attribute, value, place));
        if (rowKey != null) {
          Objects.requireNonNull(plan.rows).retracts.add(plan.retracts.getLast());
        }
      }
      case "db/retractEntity", "db.fn/retractEntity" -> {
        expect(op.size() == 2, "[db/retractEntity entity]", op, place);
        plan.retractEntities.add(new Plan.RetractEntity(reader.entity(op.get(1), place), place));
      }
      case "db/cas", "db.fn/cas" -> {
        expect(op.size() == 5, "[db/cas entity attribute old new]", op, place);
        Attribute attribute = changeable(op.get(2), place);
        if (attribute.many()) {
          throw place.invalid("db/cas cannot swap " + attribute.ident() + ", which is many-valued");
        }
        Ref entity = reader.entity(op.get(1), place);
        Object old =
            op.get(3) == null ? reader.absent(place) : reader.value(attribute, op.get(3), place);
        plan.expects.add(new Plan.Expect(entity, attribute, old, place));
        add(entity, attribute, reader.value(attribute, op.get(4), place), place.reading());
      }
      case "db/unchangedSince" -> {
        expect(op.size() == 3, "[db/unchangedSince entity t]", op, place);
        if (!(op.get(2) instanceof Long t) || t < 0) {
          throw place.invalid(Coercion.describe(op.get(2)) + " is not a transaction number");
        }
        plan.unchanged.add(
            new Plan.UnchangedSince(reader.entity(op.get(1), place), Ids.number(t), place));
      }
      case "db/adoptTimeZones" -> {
        expect(op.size() == 2, "[db/adoptTimeZones version]", op, place);
        adoptTimeZones(op.get(1), place);
      }
      case "db/enableConstraints" -> {
        expect(op.size() == 1, "[db/enableConstraints]", op, place);
        plan.definesBuiltIns = true;
        if (!Declared.isEnabled(db.schema())) {
          operations((List<?>) EncodedRequest.canonical(ConstraintKind.DEFINITIONS), place);
        }
      }
      case PolicyOperations.ENABLE -> {
        expect(op.size() == 1, "[db/enableRights]", op, place);
        operations(policy(place).enable(), place);
      }
      case PolicyOperations.SET -> {
        expect(op.size() == 2, "[db/setPolicy rules]", op, place);
        policy(place).set(op.get(1));
      }
      case PolicyOperations.WITHHOLD -> {
        expect(
            op.size() == 4 || op.size() == 5, "[db/withhold entity attribute t value?]", op, place);
        policy(place).withhold(op);
      }
      case PolicyOperations.RELEASE -> {
        expect(
            op.size() == 4 || op.size() == 5, "[db/release entity attribute t value?]", op, place);
        policy(place).release(op);
      }
      case RowKeys.OPERATION -> throw place.invalid("the form is " + ROW_KEYS);
      default -> call(op, place);
    }
  }

  private PolicyOperations policy(Place place) {
    return new PolicyOperations(db, plan, reader, place);
  }

  private void adoptTimeZones(@Nullable Object version, Place place) {
    TimeZoneVersions.adoption(version).forEach(record -> map(record, place));
    String current = TimeZoneVersions.of(db.schema());
    if (TimeZoneVersions.ALL.indexOf(version) < TimeZoneVersions.ALL.indexOf(current)) {
      throw place.invalid("the database has the newer time-zone rules " + current);
    }
  }

  private static void expect(boolean fits, String form, List<?> op, Place place) {
    if (!fits) {
      throw place.invalid("the form is " + form + ", and this has " + op.size() + " parts");
    }
  }

  private void call(List<?> op, Place place) {

    calls++;
    Limits.check(place + ": the depth of function calls", ++callDepth, Limits.CALL_DEPTH);
    Calls caller = Objects.requireNonNull(minded);
    Db seen = plan.guard(db).seen;
    List<Object> result = caller.extensions().call(caller, seen, op, place);
    boolean outer = reader.mayMeanNothing;
    boolean outerNull = reader.nullMayBeUnfound;
    reader.mayMeanNothing |= caller.foundNothing();
    reader.nullMayBeUnfound |= caller.coercedNothing();
    operations(result, place.reading());
    reader.mayMeanNothing = outer;
    reader.nullMayBeUnfound = outerNull;
    callDepth--;
  }

  private Ref map(Map<?, ?> map, Place place) {
    Ref entity = null;
    for (Map.Entry<?, ?> entry : map.entrySet()) {
      // What a function returns was never text.
      if (entry.getKey() instanceof Number number && callDepth == 0) {
        throw place.invalid(
            "the number "
                + number
                + " stands where the name of an attribute belongs. EDN takes a comma for a blank, so write numbers without thousands separators");
      }
      if (GivenName.of(entry.getKey()).equals("db/id")) {
        if (entity != null) {
          throw place.invalid("a map gives db/id twice");
        }
        entity = reader.subject(entry.getValue(), place.at("db/id"));
      }
    }
    Ref subject = entity == null ? reader.anonymous(place) : entity;
    map.forEach((key, value) -> entry(subject, key, value, place));
    return subject;
  }

  private void entry(Ref entity, @Nullable Object key, @Nullable Object given, Place map) {
    Attribute attribute = reader.findAttribute(key);
    String name = key instanceof Long ? key.toString() : GivenName.of(key);
    Place place = map.at(name);
    if (attribute == null) {
      if (name.equals("db/ensure")) {
        each(given, true, place, (spec, at) -> ensure(entity, spec, at));
      } else if (!name.equals("db/id") && !isPassedOver(name, given, place)) {
        reverse(entity, name, given, place);
      }
    } else if (attribute.many() && !isOneTuple(attribute, given)) {
      each(given, attribute.isRef(), place, (value, at) -> field(entity, attribute, value, at));
    } else {
      field(entity, attribute, given, place);
    }
  }

  private boolean isOneTuple(Attribute attribute, @Nullable Object given) {
    return attribute.type() == ValueType.TUPLE
        && given instanceof List<?> list
        && (!list.stream().allMatch(List.class::isInstance) || isTupleOfLookups(attribute, list));
  }

  /** As for a ref, a list of two that starts with a unique attribute is a lookup ref. */
  private boolean isTupleOfLookups(Attribute attribute, List<?> items) {
    return items.size() > 1
        && attribute.tupleTypes().stream().allMatch(ValueType.REF::equals)
        && items.stream()
            .map(item -> reader.leadingAttribute((List<?>) item))
            .allMatch(leading -> leading != null && leading.isUnique());
  }

  private void each(
      @Nullable Object given,
      boolean refs,
      Place place,
      BiConsumer<@Nullable Object, Place> action) {
    if (given instanceof List<?> values && !(refs && reader.isLookupRef(values))) {
      int position = 0;
      for (Object value : values) {
        action.accept(value, place.at(position++));
      }
    } else {
      action.accept(given, place);
    }
  }

  private void field(Ref entity, Attribute attribute, @Nullable Object given, Place place) {
    if (!attribute.isRef() || !(given instanceof Map<?, ?> nested)) {
      add(entity, attribute, reader.value(attribute, given, place), place);
      return;
    }
    Ref child = map(nested, place);
    if (!attribute.component() && nested.keySet().stream().noneMatch(this::identifies)) {
      throw place.invalid(
          attribute.ident()
              + " is not a component, so a map nested in it needs db/id or a unique attribute");
    }
    add(entity, attribute, child, place);
  }

  private boolean identifies(@Nullable Object key) {
    Attribute attribute = reader.findAttribute(key);
    return attribute == null ? GivenName.of(key).equals("db/id") : attribute.isUnique();
  }

  private void reverse(Ref target, String name, @Nullable Object given, Place place) {
    int start = name.indexOf('/') + 1;
    String forward =
        name.startsWith("_", start) ? name.substring(0, start) + name.substring(start + 1) : name;
    Attribute attribute = reader.attribute(forward, place);
    if (!attribute.isRef()) {
      throw place.invalid(attribute.ident() + " is not a ref, so it has no reverse");
    }
    boolean isOne = given instanceof List<?> pair && reader.leadingAttribute(pair) != null;
    each(
        isOne ? Collections.singletonList(given) : given,
        false,
        place,
        (source, at) -> {
          Ref entity = source instanceof Map<?, ?> map ? map(map, at) : reader.entity(source, at);
          plan.needed.set(entity.slot());
          link(entity, attribute, target, at);
        });
  }

  private void ensure(Ref entity, @Nullable Object spec, Place place) {
    Object ident = spec instanceof String ? new Keyword(GivenName.of(spec)) : spec;
    plan.ensures.add(new Plan.Ensure(entity, reader.entity(ident, place), place));
    Limits.check("the number of db/ensure checks", plan.ensures.size(), Limits.ENSURES);
  }

  private void add(Ref entity, Attribute attribute, Object value, Place place) {
    plan.described.set(entity.slot());
    link(entity, attribute, value, place);
  }

  /** Asserts a fact that is not enough to show that its entity was meant to be made. */
  private void link(Ref entity, Attribute attribute, Object value, Place place) {
    if (attribute.id() == BuiltIns.TX_INSTANT && entity instanceof Ref.Tx) {
      explicitInstant((Instant) value, place);
      return;
    }
    checkChangeable(attribute, place);
    checkNames(value, place);
    boolean identifies =
        entity instanceof Ref.Temp && attribute.uniqueness() == Attribute.Uniqueness.IDENTITY;
    boolean upserts = identifies && (rowKey == null || rowKey.id() == attribute.id());
    Plan.Assert assertion = new Plan.Assert(entity, attribute, value, upserts, place);
    if (identifies && !upserts) {
      Objects.requireNonNull(plan.rows).identities.add(assertion);
    }
    if (rowKey != null && attribute.component()) {
      Objects.requireNonNull(plan.rows).links.add(assertion);
    }
    plan.asserts.add(assertion);
    plan.subjects.set(entity.slot());
    if (attribute.isUnique()) {
      plan.uniques.add(assertion);
    }
    if (value instanceof Ref.Temp || attribute.type() == ValueType.TUPLE) {
      plan.links.add(assertion);
    }
  }

  private void explicitInstant(Instant instant, Place place) {
    Plan.ExplicitInstant other = plan.instant;
    if (other != null && other.micros() != Instants.toMicros(instant)) {
      throw place.conflict(
          ConflictException.Reason.CONTRADICTION,
          other.place() + " gives the transaction another instant",
          Instants.ofMicros(other.micros()),
          instant);
    }
    plan.instant = new Plan.ExplicitInstant(Instants.toMicros(instant), place);
  }

  private Attribute changeable(@Nullable Object name, Place place) {
    Attribute attribute = reader.attribute(name, place);
    checkChangeable(attribute, place);
    return attribute;
  }

  /** In JSON, the text of such a name means the one without the colon. */
  private static void checkNames(@Nullable Object value, Place place) {
    if (value instanceof List<?> tuple) {
      tuple.forEach(slot -> checkNames(slot, place));
    } else if ((value instanceof Keyword keyword && keyword.text().startsWith(":"))
        || (value instanceof Symbol symbol && symbol.text().startsWith(":"))) {
      throw place.invalid(
          "the name in " + Coercion.describe(value) + " starts with a colon: leave that out");
    }
  }

  private static void checkChangeable(Attribute attribute, Place place) {
    if (RightsSchema.defines(attribute.ident())) {
      throw place.invalid(
          attribute.ident() + " is changed only by db/setPolicy, db/withhold and db/release");
    }
    if (attribute.id() >= BuiltIns.TX_INSTANT && attribute.id() <= BuiltIns.TX_REASON) {
      throw place.invalid(
          attribute.ident()
              + " is recorded when a transaction commits, and data cannot assert or retract it."
              + " The key, user and reason are fields of the request");
    }
  }

  /**
   * Accepts the parts of a Datomic schema that mean nothing here, and refuses those that forget.
   */
  private static boolean isPassedOver(String name, @Nullable Object value, Place place) {
    return switch (name) {
      case "db.install/attribute",
          "db.install/_attribute",
          "db.install/partition",
          "db.install/_partition",
          "db.alter/attribute",
          "db.alter/_attribute" ->
          true;
      case "db/noHistory" -> {
        if (!Objects.equals(value, false)) {
          throw place.invalid("db/noHistory is not offered: forgetting would change past answers");
        }
        yield true;
      }
      case "db/excise", "db.excise/attrs", "db.excise/before", "db.excise/beforeT" ->
          throw place.invalid("excision is not offered: removing facts would change past answers");
      case "db/fn" ->
          throw place.invalid(
              "code is not stored in the database: put a TxFunction on the transactor's class path");
      default -> false;
    };
  }
}
