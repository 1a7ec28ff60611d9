package dev.varve.peer;

import dev.varve.api.Query;
import dev.varve.api.QueryResult;
import dev.varve.model.Coercion;
import dev.varve.model.VarveException;
import dev.varve.query.Answer;
import dev.varve.query.Datalog;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link Query} on database values, keeping each page of its answer on the first page's
 * basis.
 */
final class Queries {
  /** A cursor is the basis, then the rows already given. */
  private static final Pattern CURSOR = Pattern.compile("(\\d{1,18})-(\\d{1,9})");

  private Queries() {}

  static QueryResult run(Datalog datalog, PeerDatabase asked, Query query) {
    Matcher cursor = query.cursor() == null ? null : CURSOR.matcher(query.cursor());
    if (cursor != null && !cursor.matches()) {
      throw VarveException.invalid(
          Coercion.describe(query.cursor()) + " is not a cursor of a query");
    }
    long skip = cursor == null ? 0 : Long.parseLong(cursor.group(2));
    PeerDatabase main = cursor == null ? asked : asked.at(Long.parseLong(cursor.group(1)));

    List<String> inputs = datalog.inputs(query.query());
    List<String> expected = inputs.stream().filter(input -> !input.equals("$")).toList();
    if (expected.size() != query.args().size()) {
      throw VarveException.invalid(
          ":in asks for "
              + expected.size()
              + " arguments"
              + (expected.isEmpty() ? "" : ", " + String.join(" ", expected))
              + ", and was given "
              + query.args().size());
    }
    List<@Nullable Object> arguments = new ArrayList<>();
    for (Object arg : query.args()) {
      // A view of the value asked goes to the cursor's basis with it.
      arguments.add(
          arg instanceof PeerDatabase other
              ? (cursor != null && other.isViewOf(asked) ? other.at(main.t()) : other).source()
              : arg);
    }
    if (inputs.contains("$")) {
      arguments.add(inputs.indexOf("$"), main.source());
    }
    Answer answer =
        datalog.run(
            query.query(),
            arguments,
            new Datalog.Limits(skip, query.limit(), query.timeout(), query.maxBytes()));
    return new Result(
        main.t(), answer, answer.hasMore() ? main.t() + "-" + (skip + answer.size()) : null);
  }

  private record Result(long t, Answer answer, @Nullable String next) implements QueryResult {
    @Override
    public boolean isSingle() {
      return answer.shape().isSingle();
    }

    @Override
    public boolean hasRows() {
      return answer.shape() == Answer.Shape.RELATION || answer.shape() == Answer.Shape.TUPLE;
    }

    @Override
    public boolean holdsEntities(int column) {
      return answer.holdsEntities(column);
    }

    @Override
    public @Nullable Object value() {
      List<@Nullable Object> items = answer.toList();
      return !isSingle()
          ? Collections.<@Nullable Object>unmodifiableList(items)
          : items.isEmpty() ? null : items.getFirst();
    }

    @Override
    public List<String> plan() {
      return answer.plan();
    }

    @Override
    public Iterator<@Nullable Object> iterator() {
      return answer.iterator();
    }
  }
}
