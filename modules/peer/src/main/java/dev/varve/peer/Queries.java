package dev.varve.peer;

import dev.varve.api.Query;
import dev.varve.api.QueryResult;
import dev.varve.model.VarveException;
import dev.varve.query.Answer;
import dev.varve.query.Datalog;
import dev.varve.query.ast.Find;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link Query} on database values, keeping each page of its answer on the first page's
 * basis.
 */
final class Queries {
  /** A cursor's place is the number of rows already given. */
  private static final Pattern PLACE = Pattern.compile("\\d{1,9}");

  private Queries() {}

  static QueryResult run(Datalog datalog, PeerDatabase asked, Query query) {
    Cursor cursor = query.cursor() == null ? null : Cursor.parse(query.cursor(), PLACE, "a query");
    long skip = cursor == null ? 0 : Long.parseLong(cursor.place().group());
    PeerDatabase main = cursor == null ? asked : asked.at(cursor);
    long t = main.t();
    Answer answer =
        datalog.run(
            query.query(),
            arguments(datalog, asked, cursor, query),
            new Datalog.Limits(skip, query.limit(), query.timeout(), query.maxBytes()));
    return new Result(
        t,
        answer,
        answer.hasMore()
            ? main.numbering().cursor(Cursor.bare(main.db(), Long.toString(skip + answer.size())))
            : null);
  }

  static QueryResult stream(Datalog datalog, PeerDatabase db, Query query) {
    if (query.cursor() != null) {
      throw VarveException.invalid("a streamed answer has no pages, so it takes no cursor");
    }
    long t = db.t();
    Answer answer =
        datalog.stream(
            query.query(),
            arguments(datalog, db, null, query),
            new Datalog.Limits(0, query.limit(), query.timeout(), query.maxBytes()));
    return new Result(t, answer, null);
  }

  private static List<@Nullable Object> arguments(
      Datalog datalog, PeerDatabase asked, @Nullable Cursor cursor, Query query) {
    List<String> inputs = datalog.inputs(query.query());
    // As in Datomic, a list of tuples may be passed for $ too.
    boolean readsAsked =
        inputs.contains("$")
            && !(inputs.size() == query.args().size()
                && query.args().get(inputs.indexOf("$")) instanceof Collection<?> tuples
                && !tuples.isEmpty()
                && tuples.stream().allMatch(List.class::isInstance));
    List<String> expected =
        readsAsked ? inputs.stream().filter(input -> !input.equals("$")).toList() : inputs;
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
              ? (cursor != null && other.isViewOf(asked) ? other.at(cursor) : other).source()
              : arg);
    }
    if (readsAsked) {
      arguments.add(inputs.indexOf("$"), (cursor == null ? asked : asked.at(cursor)).source());
    }
    return arguments;
  }

  private static final class Result implements QueryResult {
    private final long t;
    private final @Nullable String next;
    private final Answer answer;

    Result(long t, Answer answer, @Nullable String next) {
      this.t = t;
      this.answer = answer;
      this.next = next;
    }

    @Override
    public long t() {
      return t;
    }

    @Override
    public @Nullable String next() {
      return next;
    }

    @Override
    public boolean isSingle() {
      return answer.shape().isSingle();
    }

    @Override
    public boolean hasRows() {
      return answer.shape() == Find.Shape.RELATION || answer.shape() == Find.Shape.TUPLE;
    }

    @Override
    public boolean holdsEntities(int column, List<Integer> indexes) {
      return answer.holdsEntities(column, indexes);
    }

    @Override
    public boolean holdsDates(int column) {
      return answer.holdsDates(column);
    }

    @Override
    public @Nullable Object value() {
      List<@Nullable Object> items = answer.toList();
      return !isSingle()
          ? Collections.<@Nullable Object>unmodifiableList(items)
          : items.isEmpty() ? null : items.getFirst();
    }

    @Override
    public List<String> columns() {
      return answer.columns();
    }

    @Override
    public void close() {
      answer.close();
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
