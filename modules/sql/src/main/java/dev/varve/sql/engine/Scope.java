package dev.varve.sql.engine;

import dev.varve.sql.engine.Syntax.Call;
import dev.varve.sql.engine.Syntax.Cast;
import dev.varve.sql.engine.Syntax.Expr;
import dev.varve.sql.engine.Syntax.Name;
import dev.varve.sql.engine.Syntax.Reference;
import dev.varve.sql.engine.Syntax.Resolved;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.h2.value.Value;
import org.jspecify.annotations.Nullable;

/** The names that one SELECT can see, and how far its translation has come. */
final class Scope {
  /** A column of a table in FROM. */
  record Field(Scope owner, String name, boolean isStored, Relation relation, int index) {
    boolean isNamed(Name wanted) {
      return isStored ? wanted.matchesStored(name) : wanted.text().equals(name);
    }

    Term term() {
      return relation.column(index);
    }
  }

  /**
   * What an item of FROM brings into view.
   *
   * @param fields those that need no table's name, as {@code *} lists them
   */
  record Visible(Map<String, List<Field>> tables, List<Field> fields) {
    static final Visible NOTHING = new Visible(Map.of(), List.of());
  }

  final @Nullable Scope outer;
  final Map<String, Translator.Table> with = new HashMap<>();
  final List<Relation> relations = new ArrayList<>();
  final List<Term> imports = new ArrayList<>();
  final Holdings holdings;
  Visible visible = Visible.NOTHING;

  /** The values of the imports, while it runs for a row of the query around it. */
  Value[] arguments = {};

  /** The groups, while an expression is being translated that is worked out once for each. */
  @Nullable Grouping groups;

  /** The windows, while an expression is being translated that is worked out after them. */
  @Nullable Windows windows;

  /** The keys of windows, which are the last to give parameters their types. */
  final List<Expr> windowKeys = new ArrayList<>();

  /** How often its own columns have been named, and how often those of a query around it. */
  int ownUses;

  int outerUses;

  /** A table's rows are made once, so its query cannot depend on a row of the query around it. */
  private final boolean isSealed;

  private final Run run;

  Scope(Run run, @Nullable Scope outer, boolean isSealed) {
    this.run = run;
    this.outer = outer;
    this.isSealed = isSealed;
    holdings = new Holdings(run, relations);
  }

  /** Replaces names by columns, so that two spellings of an expression are equal. */
  Expr resolve(Expr expression) {
    return switch (expression) {
      case Reference reference -> new Resolved(field(reference));
      case Cast cast -> new Cast(resolve(cast.value()), cast.type(), cast.label(), cast.digits());
      case Call call ->
          new Call(
              call.name(), call.arguments().stream().map(this::resolve).toList(), call.options());
      default -> expression;
    };
  }

  List<Field> star(@Nullable Name table) {
    List<Field> fields = table == null ? visible.fields : visible.tables.get(table.text());
    if (fields == null || fields.isEmpty()) {
      throw table == null
          ? new SqlException("42601", "SELECT * with no tables specified is not valid")
          : missing(table);
    }
    return fields;
  }

  /** Returns the one field of that name, or null. */
  static @Nullable Field among(List<Field> fields, Name name) {
    List<Field> found = fields.stream().filter(field -> field.isNamed(name)).toList();
    if (found.size() > 1) {
      throw new SqlException(
          "42702", "column reference \"%s\" is ambiguous".formatted(name.text()));
    }
    return found.isEmpty() ? null : found.getFirst();
  }

  /** Returns a column's value, if it may be read here. */
  Term use(Field field) {
    if (field.owner != this) {
      if (isSealed || outer == null) {
        throw SqlException.unsupported(
            "an outer query's column inside WITH, UNION, INTERSECT, EXCEPT or a subquery of FROM");
      }
      outerUses++;
      return imported(outer.use(field));
    }
    ownUses++;
    Term term = groups == null ? field.term() : groups.key(new Resolved(field));
    if (term == null) {
      throw new SqlException(
          "42803",
          "column \"%s\" must appear in the GROUP BY clause or be used in an aggregate function"
              .formatted(field.name));
    }
    return passed(term);
  }

  /** Returns a value of a row or a group, as it is read after any windows. */
  Term passed(Term value) {
    return windows == null || value.constant() != null ? value : windows.pass(value);
  }

  /** Returns the parameter of H2's that brings in a value of the query around this one. */
  Term imported(Term value) {
    if (!imports.contains(value)) {
      imports.add(value);
    }
    return run.opaque(new Term("?" + (imports.indexOf(value) + 1), value.type()));
  }

  private Field field(Reference reference) {
    run.check();
    Name table = reference.table();
    Name column = reference.column();
    if (column == null) {
      throw SqlException.unsupported("a whole row as a value");
    }
    for (Scope scope = this; scope != null; scope = scope.outer) {
      List<Field> fields =
          table == null ? scope.visible.fields : scope.visible.tables.get(table.text());
      Field field = fields == null ? null : among(fields, column);
      if (field != null) {
        return field;
      } else if (table != null && fields != null) {
        break;
      } else if (table != null && scope.outer == null) {
        throw missing(table);
      }
    }
    if (table == null && visible.tables.containsKey(column.text())) {
      throw SqlException.unsupported("a whole row as a value");
    }
    throw new SqlException("42703", "column \"%s\" does not exist".formatted(column.text()));
  }

  private static SqlException missing(Name table) {
    return new SqlException(
        "42P01", "missing FROM-clause entry for table \"%s\"".formatted(table.text()));
  }
}
