package dev.varve.peer;

import dev.varve.api.Query;
import dev.varve.api.QueryResult;
import dev.varve.db.memory.Allowance;
import dev.varve.db.rights.Rights;
import dev.varve.feed.DataCodec;
import dev.varve.feed.QueryProtocol;
import dev.varve.model.ErrorCode;
import dev.varve.model.ValueCodec;
import dev.varve.model.VarveException;
import dev.varve.model.text.Edn;
import dev.varve.peer.relayed.RelayedQueries;
import dev.varve.query.Answer;
import dev.varve.query.Datalog;
import dev.varve.query.ast.Steering;
import dev.varve.runtime.Host;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link Query} on database values, keeping each page of its answer on the first page's
 * basis. A relay runs it if it will, and the engine is not loaded until one does not.
 */
final class Queries {
  /**
   * A cursor's place is the number of rows already given, and under a policy a hash of them all.
   */
  private static final Pattern PLACE = Pattern.compile("(\\d{1,9})(-\\d{1,10}|)");

  private final Host host;
  private final Supplier<Allowance> memory;
  private final int lanes;
  private volatile @Nullable Datalog engine;

  /** Takes what {@link Datalog} does. */
  Queries(Host host, Supplier<Allowance> memory, int lanes) {
    this.host = host;
    this.memory = memory;
    this.lanes = lanes;
  }

  QueryResult run(PeerDatabase asked, Query query) {
    Cursor cursor = query.cursor() == null ? null : Cursor.parse(query.cursor(), PLACE, "a query");
    long skip = cursor == null ? 0 : Long.parseLong(cursor.place().group(1));
    PeerDatabase main = cursor == null ? asked : asked.at(cursor);
    String given = cursor == null || skip == 0 ? "" : cursor.place().group(2);
    if (skip > 0 && (isFiltered(main, query) || !given.isEmpty())) {
      // Going to a later basis takes rights afresh, and the check must share them with the page.
      List<@Nullable Object> judged = arguments(datalog(), asked, cursor, query);
      requireSamePlace(query, skip, given, judged);
      return here(main, query, skip, given, judged);
    }
    RelayedQueries relays = main.relays();
    byte[] args =
        relays != null && !main.isView() && query.query() instanceof String text
            ? encoded(text, query.args())
            : null;
    QueryResult relayed =
        relays == null || args == null
            ? null
            : new Offer(relays, asked, cursor, main, query, skip, args).make();
    return relayed != null
        ? relayed
        : here(main, query, skip, given, arguments(datalog(), asked, cursor, query));
  }

  /** A query that a relay may run. */
  private final class Offer implements RelayedResult.Details {
    private final RelayedQueries relays;
    private final PeerDatabase asked;
    private final @Nullable Cursor cursor;
    private final PeerDatabase main;
    private final Query query;
    private final long skip;
    private final byte[] args;

    Offer(
        RelayedQueries relays,
        PeerDatabase asked,
        @Nullable Cursor cursor,
        PeerDatabase main,
        Query query,
        long skip,
        byte[] args) {
      this.relays = relays;
      this.asked = asked;
      this.cursor = cursor;
      this.main = main;
      this.query = query;
      this.skip = skip;
      this.args = args;
    }

    /** Returns null if it is declined. */
    @Nullable QueryResult make() {
      QueryProtocol.Answered answer = ask(false).orElse(null);
      if (answer == null) {
        return null;
      }
      main.foundAt(answer.t());
      List<@Nullable Object> items = DataCodec.decode(answer.items());
      return new RelayedResult(
          answer, items, answer.hasMore() ? cursor(main, skip + items.size(), "") : null, this);
    }

    private Optional<QueryProtocol.Answered> ask(boolean explain) {
      return relays.query(
          new QueryProtocol.Ask(
              main.forRelay(),
              QueryProtocol.LIBRARIES,
              (String) query.query(),
              args,
              skip,
              query.limit(),
              query.maxBytes(),
              explain));
    }

    @Override
    public List<String> plan() {
      return new TimeLimit(host, query.timeout())
          .read(() ->
              ask(true)
                  .map(QueryProtocol.Answered::plan)
                  .orElseGet(() -> here(main, query, skip, "", forEngine()).plan()));
    }

    @Override
    public BiPredicate<Integer, List<Integer>> entityColumns() {
      return datalog().entityColumns(query.query(), forEngine(), limits(query, skip));
    }

    private List<@Nullable Object> forEngine() {
      return arguments(datalog(), asked, cursor, query);
    }
  }

  /**
   * Returns a query's arguments as a relay takes them, or null if they or its text cannot be sent.
   */
  static byte @Nullable [] encoded(String text, List<?> args) {
    try {
      byte[] bytes = DataCodec.arguments(args);
      return ValueCodec.wellFormed(text).length() + bytes.length <= QueryProtocol.MOST_ASKED_BYTES
          ? bytes
          : null;
    } catch (VarveException e) {
      return null;
    }
  }

  private Datalog datalog() {
    Datalog loaded = engine;
    return loaded != null ? loaded : load();
  }

  private synchronized Datalog load() {
    Datalog loaded = engine;
    if (loaded == null) {
      loaded = new Datalog(host, memory, lanes, Steering.NONE);
      engine = loaded;
    }
    return loaded;
  }

  private static Datalog.Limits limits(Query query, long skip) {
    return new Datalog.Limits(skip, query.limit(), query.timeout(), query.maxBytes());
  }

  private static List<PeerDatabase> sources(PeerDatabase main, Query query) {
    List<PeerDatabase> sources = new ArrayList<>();
    sources.add(main);
    for (Object arg : query.args()) {
      if (arg instanceof PeerDatabase source) {
        sources.add(source);
      }
    }
    return sources;
  }

  private static boolean isFiltered(PeerDatabase main, Query query) {
    return sources(main, query).stream().anyMatch(PeerDatabase::isFiltered);
  }

  /** Rights follow the newest facts, so rows can come and go even at a cursor's basis. */
  private void requireSamePlace(
      Query query, long skip, String hash, List<@Nullable Object> arguments) {
    Datalog.Limits given = new Datalog.Limits(0, skip, query.timeout(), query.maxBytes(), true);
    Answer earlier = datalog().stream(query.query(), arguments, given);
    try {
      if (!hashOf("", earlier).equals(hash)) {
        throw Cursor.rowsMoved();
      }
    } finally {
      earlier.close();
    }
  }

  /** Adds rows to the hash of those before them. The last alone may equal its neighbours. */
  private String hashOf(String before, Answer rows) {
    String[] hash = {before};
    rows.forEachUnpulled(row -> {
      host.checkDeadline();
      CRC32C sum = new CRC32C();
      sum.update(Edn.print(List.of(hash[0], row)).getBytes(StandardCharsets.UTF_8));
      hash[0] = "-" + sum.getValue();
    });
    return hash[0];
  }

  private static String cursor(PeerDatabase main, long rows, String hash) {
    return main.numbering().cursor(Cursor.bare(main.db(), rows + hash));
  }

  private QueryResult here(
      PeerDatabase main, Query query, long skip, String given, List<@Nullable Object> arguments) {
    Answer answer = datalog().run(query.query(), arguments, limits(query, skip));
    return new Result(
        main,
        query,
        answer,
        answer.hasMore()
            ? cursor(
                main, skip + answer.size(), isFiltered(main, query) ? hashOf(given, answer) : "")
            : null);
  }

  QueryResult stream(PeerDatabase db, Query query) {
    if (query.cursor() != null) {
      throw VarveException.invalid("a streamed answer has no pages, so it takes no cursor");
    }

    Answer answer =
        datalog().stream(query.query(), arguments(datalog(), db, null, query), limits(query, 0));
    return new Result(db, query, answer, null);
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
    private final boolean showsPlan;
    private final List<PeerDatabase> sources;

    Result(PeerDatabase db, Query query, Answer answer, @Nullable String next) {
      this.sources = sources(db, query);
      Rights rights = db.rights();
      this.showsPlan = rights == null || rights.readsAll();
      this.t = db.t();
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
      return answer.shape().hasRows();
    }

    @Override
    public boolean holdsEntities(int column, List<Integer> indexes) {
      return answer.holdsEntities(column, indexes);
    }

    @Override
    public @Nullable Object value() {
      requireRights();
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
      if (!showsPlan) {
        answer.close();
        throw new VarveException(
            ErrorCode.FORBIDDEN,
            "a plan rests on counts of all facts, so the policy shows it only to those who read everything");
      }
      return answer.plan();
    }

    @Override
    public Iterator<@Nullable Object> iterator() {
      Iterator<@Nullable Object> rows = answer.iterator();
      return new Iterator<>() {
        @Override
        public boolean hasNext() {
          return rows.hasNext();
        }

        @Override
        public @Nullable Object next() {
          requireRights();
          return rows.next();
        }
      };
    }

    /** Fails once the rights by which the rows were found have lapsed. */
    private void requireRights() {
      sources.forEach(PeerDatabase::rights);
    }
  }
}
