package dev.varve.query;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.query.ast.Bodies;
import dev.varve.query.ast.Body;
import dev.varve.query.ast.Context;
import dev.varve.query.exec.Stage;
import dev.varve.query.parse.Inliner;
import dev.varve.query.rows.Rows;
import dev.varve.query.typing.Arguments;
import dev.varve.query.typing.Fork;
import dev.varve.query.typing.LastPass;
import dev.varve.query.typing.Marking;
import dev.varve.query.typing.Program;
import dev.varve.query.typing.SharedVariable;
import dev.varve.query.typing.TypeChecker;
import dev.varve.query.typing.TypedQuery;
import dev.varve.query.value.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Types a query for one run. Rows hold plain values, so after an {@code or} nothing tells an input,
 * which each clause reads in its own type, from a stored value. Where that matters, the query is
 * divided into a case for each branch, and its rows are those of all cases. For one thread.
 */
final class Cases {
  private static final int MOST_BRANCHES = 64;

  /** A query, or one case of it, that is ready to run. */
  record Case(Context context, TypedQuery typed, Arguments arguments) {
    Stage start(Stage.Plan plan) {
      return new Stage(plan, context.bodies().of(typed.body()), typed.bound(), typed.plan());
    }

    void run(Stage first) {
      arguments.rows(typed.body().variables().size(), new Rows.Out(context.budget(), first));
      first.finish();
    }

    /** Passes this case's rows on in the form of {@link #columns}. */
    Rows.Sink into(Rows.Sink sink) {
      return rows -> sink.accept(rows.stream().<@Nullable Object[]>map(this::columnsOf).toList());
    }

    private @Nullable Object[] columnsOf(@Nullable Object[] row) {
      return typed.body().head().stream().<@Nullable Object>map(column -> column.in(row)).toArray();
    }
  }

  private final Context untyped;
  private final Arguments arguments;
  private final Map<Term, List<Object>> given;
  private final List<Case> cases = new ArrayList<>(1);
  private int branches;

  private Cases(Context untyped, Arguments arguments, Map<Term, List<Object>> given) {
    this.untyped = untyped;
    this.arguments = arguments;
    this.given = given;
  }

  /** Refuses the query if any of its cases is invalid. */
  static List<Case> of(
      Context untyped, Program query, Arguments arguments, Map<Term, List<Object>> given) {
    Cases all = new Cases(untyped, arguments, given);
    all.add(query);
    return all.cases;
  }

  /** Returns a body with a slot for each column and no other, since cases differ in their slots. */
  static Body columns(Body anyCase) {
    List<Term.Variable> head = new ArrayList<>();
    anyCase.head().forEach(column -> head.add(new Term.Variable(column.name(), head.size())));
    return new Body(head, List.of(), head.stream().map(Term.Variable::name).toList());
  }

  private void add(Program query) {
    try {
      cases.add(typed(query));
    } catch (VarveException e) {
      Fork fork = SharedVariable.caused(e) ? Fork.of(untyped, query, given) : null;
      branches += fork == null ? 0 : fork.branches().size();
      if (fork == null || branches > MOST_BRANCHES) {
        throw e;
      }
      List<Program> parts =
          fork.branches().stream()
              .map(branch -> fork.oneCase(query, Inliner.choose(query.flat(), fork, branch)))
              .toList();
      if (!fork.readsInputsAlike(untyped, query, parts, given)) {
        throw e;
      }
      for (Program part : parts) {
        try {
          add(part);
        } catch (VarveException ofCase) {
          boolean saysMore = fork.givesInput() && !SharedVariable.isMismatch(e);
          throw saysMore || ofCase.code() != ErrorCode.INVALID ? ofCase : e;
        }
      }
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private Case typed(Program query) {
    TypedQuery typed = TypeChecker.typed(untyped, query, given);
    Context context = contextOf(typed);
    Arguments converted;
    try {
      typed.prepare(context, given);
      converted = arguments.converted(context, typed);
    } finally {
      if (!typed.isSmall()) {
        query.typed().compareAndSet(typed, null);
      }
    }
    LastPass.run(context, typed.body(), converted);
    TypedQuery marked = Marking.of(context, typed);
    return new Case(marked == typed ? context : contextOf(marked), marked, converted);
  }

  private Context contextOf(TypedQuery typed) {
    return new Context(
        untyped.named(), untyped.budget(), untyped.steering(), new Bodies(typed.spellings()));
  }
}
