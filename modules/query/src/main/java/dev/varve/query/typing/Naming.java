package dev.varve.query.typing;

import dev.varve.db.Db;
import dev.varve.db.Lookups;
import dev.varve.db.Names;
import dev.varve.model.Attribute;
import dev.varve.model.Coercion;
import dev.varve.model.Ids;
import dev.varve.model.Symbol;
import dev.varve.model.ValueType;
import dev.varve.model.Values;
import dev.varve.model.VarveException;
import dev.varve.query.ast.Context;
import dev.varve.query.budget.Budget;
import dev.varve.query.value.Entity;
import dev.varve.query.value.Inputs;
import dev.varve.runtime.Unit;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the entities that one run's inputs name. For one thread. */
final class Naming {
  private static final int FETCH_TOGETHER = 256;
  private static final int ENTRY_BYTES = 96;

  private final Context context;
  private final Map<List<Object>, Long> fetched = new HashMap<>(0);
  private final Map<Object, Entity> nobodies = new HashMap<>(0);

  Naming(Context context) {
    this.context = context;
  }

  /**
   * Reads a name, or throws an invalid error.
   *
   * @param source null in a query without a database, where only an id will do
   * @param laterNames as for a {@link Conversion}
   */
  Entity entity(@Nullable Symbol source, Object name, boolean isAttribute, boolean laterNames) {
    if (source == null) {
      return new Entity((Long) Coercion.to(ValueType.REF, name));
    }
    Db db = context.facts(source);
    Names names = laterNames ? Names.known(db) : Names.knownThen(db);
    if (isAttribute && !(name instanceof List)) {
      Attribute attribute = names.attribute(name);
      return new Entity(attribute == null ? Ids.NONE : attribute.id());
    }
    if (name instanceof List<?> ref
        && ref.size() == 2
        && ref.getLast() instanceof List<?> tuple
        && !Type.canBeStored(tuple.size())) {
      throw VarveException.invalid(Coercion.describe(tuple) + " is not a tuple of 2 to 8 values");
    }
    Long known = fetched.isEmpty() ? null : fetched.get(List.of(source, Values.key(name)));
    long id = known != null && (laterNames || known != Ids.NONE) ? known : names.resolve(name);
    return id != Ids.NONE
        ? new Entity(id)
        : nobodies.computeIfAbsent(
            Values.key(name), unused -> new Entity(Ids.NONE - 1 - nobodies.size()));
  }

  /**
   * Returns an attribute, or null if there is none. One that is created later has its type already.
   * The rest of it may yet change, and so is taken to be what refuses no query.
   */
  @Nullable Attribute attribute(Symbol source, Object name) {
    Db db = context.facts(source);
    return (Attribute)
        Inputs.ifItFits(
            ValueType.REF,
            () -> {
              Object own = name instanceof List ? (Object) db.resolve(name) : name;
              Attribute then = db.attribute(own);
              Attribute later = then == null ? db.attributeEver(own) : null;
              return later == null
                  ? then
                  : new Attribute(
                      later.id(),
                      later.ident(),
                      later.type(),
                      false,
                      false,
                      Attribute.Uniqueness.VALUE,
                      false,
                      List.of(),
                      true,
                      later.tupleAttributes(),
                      later.tupleTypes());
            });
  }

  /** Returns those of some names that are attributes, each once. */
  List<Attribute> attributes(Symbol source, List<Object> names) {
    Set<Attribute> found = LinkedHashSet.newLinkedHashSet(1);
    for (Object name : names.size() == 1 ? names : new LinkedHashSet<>(names)) {
      Attribute attribute = attribute(source, name);
      if (attribute != null) {
        if (names.size() == 1) {
          return List.of(attribute);
        }
        found.add(attribute);
      }
    }
    return List.copyOf(found);
  }

  /** Resolves the lookup refs of an input that meets entities together, since each is a read. */
  void fetch(Input input, List<Object> values) {
    Set<Symbol> sources = new HashSet<>(0);
    for (Input.Want want : values.size() > 1 ? input.types : List.<Input.Want>of()) {
      for (Type.Ref ref : want.type().all(Type.Ref.class)) {
        Symbol source = ref.source();
        if (source != null
            && sources.add(source)
            && ref.role() == Type.Role.ANY
            && isLookupRef(source, values)) {
          throw want.place()
              .refusal(
                  Coercion.describe(values)
                      + " is one lookup ref, where a collection of entities belongs: put it in a list");
        }
      }
    }
    for (Symbol source : sources) {
      List<Object> refs = values.stream().filter(List.class::isInstance).toList();
      for (int from = 0; refs.size() > 1 && from < refs.size(); from += FETCH_TOGETHER) {
        List<Object> some = refs.subList(from, Math.min(refs.size(), from + FETCH_TOGETHER));
        // A faulty one is refused, or passed over, when its own turn comes.
        var unused = Inputs.ifItFits(ValueType.REF, () -> fetch(source, some));
      }
    }
  }

  private boolean isLookupRef(Symbol source, List<Object> values) {
    return values.size() == 2
        && !(values.getFirst() instanceof Number || values.getFirst() instanceof List)
        && Inputs.ifItFits(
                ValueType.REF, () -> Names.knownThen(context.facts(source)).resolve(values))
            != null;
  }

  private Unit fetch(Symbol source, List<Object> refs) {
    Budget budget = context.budget();
    budget.hold((long) ENTRY_BYTES * refs.size());
    try (var unused = budget.allowance().scope()) {
      Db db = context.facts(source);
      Names near = Names.known(budget.fetch(db, Lookups.scans(db, refs)));
      refs.forEach(ref -> fetched.put(List.of(source, Values.key(ref)), near.resolve(ref)));
    }
    return Unit.UNIT;
  }
}
