package dev.varve.query.typing;

import dev.varve.model.BuiltIns;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.Symbol;
import dev.varve.query.ast.Binding;
import dev.varve.query.ast.Builtin;
import dev.varve.query.ast.Clause;
import dev.varve.query.value.Term;
import dev.varve.query.value.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Ties the value of a variable attribute to the entity that it is or, as a keyword, names. */
final class StoredNames {
  static final String ENTITY = "entity";
  static final String NAMES = "names";

  private StoredNames() {}

  /**
   * Returns a clause for each direction, so that a plan may start from the entity as well.
   *
   * @param attributes those that have the value. An entity's own ident is no reference to it
   */
  static List<Clause> link(
      String text, Type type, Term.Variable value, List<Term> attributes, Term entity) {
    Symbol source = Objects.requireNonNull(type.source());
    List<Term> read = new ArrayList<>(attributes);
    read.addFirst(new Term.Variable(value.name(), value.slot(), true));
    Builtin resolve =
        new Builtin(
            ENTITY,
            read.size(),
            read.size(),
            false,
            args -> {
              long e =
                  args.value(0) instanceof Keyword name
                          && !args.held().contains((long) BuiltIns.IDENT)
                      ? args.context().facts(source).schema().entity(name)
                      : Ids.NONE;
              return e == Ids.NONE ? args.held().getFirst() : (Object) e;
            });
    Builtin names =
        new Builtin(
            NAMES,
            1,
            1,
            false,
            args -> {
              List<@Nullable Object> all = args.values();
              if (all.getFirst() instanceof Long e) {
                all.addAll(args.context().facts(source).schema().names(e));
              }
              return all;
            });
    return List.of(
        new Clause.Call(text, source, resolve, read, new Binding.Scalar(entity)),
        new Clause.Call(
            text, source, names, List.of(entity), new Binding.Each(new Binding.Scalar(value))));
  }
}
