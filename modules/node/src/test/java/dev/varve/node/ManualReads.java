package dev.varve.node;

import static dev.varve.node.ManualRightsTest.REFS;
import static dev.varve.node.ManualRightsTest.TEXTS;
import static dev.varve.node.ManualRightsTest.VALUES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Change;
import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.api.Entity;
import dev.varve.api.Fact;
import dev.varve.api.HistoryRequest;
import dev.varve.api.Query;
import dev.varve.api.QueryResult;
import dev.varve.api.Subscription;
import dev.varve.model.Index;
import dev.varve.model.Keyword;
import dev.varve.model.Viewer;
import dev.varve.node.ManualRights.Event;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/**
 * Compares each kind of read of a user's view with {@link ManualRights}.
 *
 * @param story the transactions so far, for the message of a failure
 */
record ManualReads(ManualRights model, Connection varve, Supplier<String> story) {
  void check(Viewer who, long past) {
    Connection view = varve.as(who);
    Database db = view.db();
    List<Event> seen = only(model.history(), f -> model.sees(who, f));
    same(who, "history", events(db.history().datoms(Index.EAVT)), seen);
    List<Fact> logged = new ArrayList<>();
    view.log(1, Long.MAX_VALUE).forEach(transaction -> logged.addAll(transaction.facts()));
    same(who, "log", events(logged), seen);
    same(who, "subscription", events(subscribed(view, db.t())), seen);
    same(who, "view of a value", events(varve.db().as(who).history().datoms(Index.AEVT)), seen);
    List<Event> now = only(model.current(_ -> true), seen::contains);
    same(who, "since", events(db.since(past).datoms(Index.AEVT)), only(now, f -> f.t() > past));
    checkFacts(who, db, now);
    List<Event> then = only(ManualRights.factsAt(model.history(), past), seen::contains);
    checkFacts(who, db.asOf(past), then);
    for (long e : model.entities()) {
      same(
          who,
          "history of " + e,
          facts(db.history(HistoryRequest.of(e)).changes()),
          only(seen, f -> f.e() == e));
      Set<List<Object>> had = record(db.asOf(past), then, e);
      Set<List<Object>> has = record(db, now, e);
      List<Event> diff = facts(db.diff(e, db.asOf(past)));
      for (boolean added : List.of(true, false)) {
        same(
            who,
            "diff of " + e + " from " + past,
            only(diff, f -> f.added() == added).stream()
                .map(f -> List.of(f.e(), f.a(), f.v()))
                .toList(),
            (added ? has : had).stream().filter(f -> !(added ? had : has).contains(f)).toList());
      }
      HistoryRequest whole = HistoryRequest.of(e).withComponents();
      List<Event> family = facts(db.history(whole).changes());
      same(who, "pages of " + e, paged(db, whole), family);
      same(
          who,
          "hidden changes beneath " + e,
          only(family, f -> seen.stream().noneMatch(f::isOfSameFact)),
          List.of());
    }
  }

  /** The outcome of {@code with} is read by the rights that follow its changes. */
  void checkOutcome(Viewer who, Database outcome, List<Event> changes) {
    ManualRights after = model.after(changes);
    same(
        who,
        "outcome of " + changes,
        events(outcome.history().datoms(Index.EAVT)),
        only(after.history(), f -> after.sees(who, f)));
  }

  /** Returns the facts of an entity, and of the components that those lead to. */
  private static Set<List<Object>> record(Database db, List<Event> facts, long e) {
    Set<List<Object>> found = new HashSet<>();
    List<Object> reached = new ArrayList<>(List.of(e));
    while (!reached.isEmpty()) {
      Object next = reached.removeLast();
      for (Event f : only(facts, g -> next.equals(g.e()))) {
        if (found.add(List.of(f.e(), f.a(), f.v()))
            && db.schema().attributes().stream()
                .anyMatch(a -> a.component() && attribute(a.ident()).equals(f.a()))) {
          reached.add(f.v());
        }
      }
    }
    return found;
  }

  private static List<Event> paged(Database db, HistoryRequest request) {
    List<Event> rows = new ArrayList<>();
    String cursor = null;
    do {
      HistoryRequest.Page page = db.history(request.page(3, cursor));
      rows.addAll(facts(page.changes()));
      cursor = page.next();
    } while (cursor != null);
    return rows;
  }

  private static List<Object> paged(Database db, Query query) {
    List<Object> rows = new ArrayList<>();
    String cursor = null;
    do {
      QueryResult page = db.query(query.page(3, cursor));
      cursor = page.next();
      page.forEach(rows::add);
    } while (cursor != null);
    return rows;
  }

  private static List<Fact> subscribed(Connection view, long lastT) {
    List<Fact> facts = new ArrayList<>();
    CompletableFuture<List<Fact>> all = new CompletableFuture<>();
    try (Subscription subscription =
        view.subscribe(
            0,
            saved -> {
              facts.addAll(saved.facts());
              if (saved.t() == lastT) {
                all.complete(facts);
              }
            })) {
      subscription.ended().whenComplete((_, failure) -> all.completeExceptionally(failure));
      return all.join();
    }
  }

  private void checkFacts(Viewer who, Database db, List<Event> seen) {
    same(who, "EAVT", events(db.datoms(Index.EAVT)), seen);
    same(who, "VAET", events(db.datoms(Index.VAET)), only(seen, f -> REFS.contains(f.a())));
    model
        .names()
        .forEach((a, names) -> {
          Query query = Query.of("[:find ?e ?v :where [?e :%s ?v]]".formatted(names.getFirst()));
          List<?> rows =
              only(seen, f -> f.a().equals(a)).stream().map(f -> List.of(f.e(), f.v())).toList();
          same(who, "query of " + a, (Collection<?>) db.query(query).value(), rows);
          same(
              who,
              "stream of " + a,
              StreamSupport.stream(db.stream(query).spliterator(), false).toList(),
              rows);
          same(who, "pages of " + a, paged(db, query), rows);
        });
    List<?> bodies =
        only(seen, f -> f.a().equals("parts")).stream()
            .flatMap(ref -> only(seen, f -> ref.v().equals(f.e()) && f.a().equals("body")).stream())
            .map(Event::v)
            .toList();
    same(
        who,
        "join",
        (Collection<?>)
            db.query("[:find [?v ...] :with ?e ?p :where [?e :x/parts ?p] [?p :y/body ?v]]"),
        bodies);
    same(
        who,
        "nested pulls",
        leaves(db.pullMany("[{:x/parts [:y/body]}]", model.entities())).toList(),
        bodies);
    same(
        who,
        "range",
        events(db.indexRange("x/region", null, null)),
        only(seen, f -> f.a().equals("region")));
    for (String v : VALUES) {
      same(
          who,
          "search",
          (Collection<?>)
              db.query("[:find [?e ...] :in $ ?v :where [(fulltext $ :y/body ?v) [[?e]]]]", v),
          holders(seen, "body", v));
      same(
          who,
          "by value",
          (Collection<?>) db.query("[:find [?e ...] :in $ ?v :where [?e :x/zones ?v]]", v),
          holders(seen, "zones", v));
      same(
          who,
          "lookup",
          Stream.ofNullable(db.entity(List.of("x/key", v))).map(Entity::id).toList(),
          holders(seen, "key", v));
    }
    for (long e : model.entities()) {
      List<String> attributes =
          only(seen, f -> f.e() == e).stream().map(Event::a).distinct().toList();
      Entity entity = db.entity(e);
      same(
          who,
          "entity " + e,
          entity == null
              ? List.of()
              : entity.attributes().stream().map(ManualReads::attribute).toList(),
          attributes);
      for (String a : TEXTS) {
        same(
            who,
            "pull of " + e,
            pulled(db, "[:%s]".formatted(model.names().get(a).getFirst()), e),
            only(seen, f -> f.e() == e && f.a().equals(a)).stream().map(Event::v).toList());
      }
      for (String a : attributes) {
        same(
            who,
            a + " of " + e,
            leaves(entity.get(model.names().get(a).getFirst())).toList(),
            only(seen, f -> f.e() == e && f.a().equals(a)).stream()
                .flatMap(f -> leaves(f.v()))
                .toList());
      }
      same(who, "refs to " + e, events(db.datoms(Index.VAET, e)), only(seen, f -> f.v().equals(e)));
      // docs/guide/pull.md: an entity with no facts gives null.
      List<Long> owners = attributes.isEmpty() ? List.of() : holders(seen, "parts", e);
      List<?> back =
          pulled(db, "[:x/_parts]", e).stream()
              .map(owner -> ((Map<?, ?>) owner).get(Keyword.of("db/id")))
              .toList();
      assertThat(owners.containsAll(back) && owners.isEmpty() == back.isEmpty())
          .as(() -> who + " pulled the owners " + back + " of " + e + story.get())
          .isTrue();
    }
  }

  private static Stream<Object> leaves(Object tree) {
    return switch (tree) {
      case null -> Stream.empty();
      case Map<?, ?> map -> leaves(map.values());
      case Collection<?> items -> items.stream().flatMap(ManualReads::leaves);
      case Entity entity -> Stream.of(entity.id());
      default -> Stream.of(tree);
    };
  }

  private static List<?> pulled(Database db, String pattern, long e) {
    return Stream.ofNullable(db.pull(pattern, e))
        .flatMap(map -> map.values().stream())
        .<Object>flatMap(value -> value instanceof List<?> list ? list.stream() : Stream.of(value))
        .toList();
  }

  private void same(Viewer who, String read, Collection<?> actual, Collection<?> expected) {
    assertThat(new ArrayList<Object>(actual))
        .as(() -> read + " by " + who + story.get())
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  private static List<Long> holders(List<Event> facts, String a, Object v) {
    return only(facts, f -> f.a().equals(a) && f.v().equals(v)).stream().map(Event::e).toList();
  }

  private static List<Event> facts(List<Change> changes) {
    return events(changes.stream().map(Change::fact).toList());
  }

  static List<Event> events(Iterable<Fact> facts) {
    return StreamSupport.stream(facts.spliterator(), false)
        .filter(f -> !f.a().namespace().startsWith("db"))
        .map(f -> new Event(f.e(), attribute(f.a()), f.v(), f.t(), f.added()))
        .toList();
  }

  static List<Event> only(List<Event> events, Predicate<Event> which) {
    return events.stream().filter(which).toList();
  }

  /** A rename changes only the namespace and the digits. */
  static String attribute(Keyword name) {
    return name.name().replaceAll("[0-9]", "");
  }
}
