package dev.varve.bench.wide;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The calls that are timed, each on a small input and on one that grows with the book. */
final class Cases {
  static final int PAGE_ROWS = 50_000;

  /** A call, and the marks in its answer or, for a write, in what it saved. */
  record Call(String name, Map<String, Object> fields, Marks marks) {}

  /** The small call is about a claim that is drawn afresh each time. */
  record Case(String label, IntFunction<Call> small, Supplier<Call> large) {}

  private static final String NOTES =
      """
      [:find ?number ?text :in $ ?from ?to
       :where [?c :claim/tag ?tag] [(>= ?tag ?from)] [(< ?tag ?to)]
              [?c :claim/number ?number] [?c :claim/notes ?n] [?n :note/text ?text]]\
      """;
  private static final String TOTALS =
      """
      [:find ?tag (sum ?amount) :with ?n :in $ ?from ?to
       :where [?c :claim/tag ?tag] [(>= ?tag ?from)] [(< ?tag ?to)]
              [?c :claim/notes ?n] [?n :note/amount ?amount]]\
      """;

  private Cases() {}

  static List<Case> of(Book book) {
    int n = book.claims();
    Marks all = Marks.of(0, n);
    Marks revisions = Marks.of(0, book.revisions());
    Marks changes = revisions.plus(Marks.of(0, book.revisions() - 1));
    return List.of(
        new Case(
            "pull",
            i -> pull(Book.claim(i), "[*]", Book.marksOf(i)),
            () -> pull(Book.GIANT, "[*]", all)),
        new Case(
            "pull, fan-in",
            i ->
                pull(Book.CARRIER, "[{[:claim/_carrier :limit 20] [:claim/tag]}]", Marks.of(0, 20)),
            () -> pull(Book.CARRIER, "[{:claim/_carrier [:claim/tag]}]", all)),
        new Case(
            "entity",
            i -> call("entity", Book.marksOf(i), "entity", Book.claim(i)),
            () -> call("entity", all, "entity", Book.GIANT)),
        new Case("with", i -> with(i, 1), () -> with(0, n / 10)),
        new Case(
            "datoms",
            i ->
                call(
                    "datoms",
                    Marks.of(i, i + 1),
                    "index",
                    "eavt",
                    "components",
                    List.of(Book.claim(i))),
            () ->
                call(
                    "datoms",
                    all.plus(Marks.of(0, Book.NOTES * (long) n)),
                    "index",
                    "aevt",
                    "components",
                    List.of("note/text"))),
        new Case("index range", i -> range(i, Math.min(n, i + 20)), () -> range(0, n)),
        new Case("query, streamed", i -> notes(i, Math.min(n, i + 5)), () -> notes(0, n)),
        new Case("query, totals", i -> totals(i, Math.min(n, i + 5)), () -> totals(0, n / 4)),
        new Case(
            "history",
            i -> call("history", Marks.of(i, i + 1), "entity", Book.claim(i)),
            () -> call("history", changes, "entity", Book.REVISED)),
        new Case(
            "timeline",
            i -> timeline(Book.claim(i), Book.marksOf(i)),
            () -> timeline(Book.GIANT, all)),
        new Case(
            "diff",
            i -> call("diff", Book.marksOf(i), "entity", Book.claim(i), "from", 1L),
            () -> diff(book)),
        new Case("log", i -> log(i, Math.min(n, i + 10)), () -> log(0, n)),
        new Case(
            "export",
            i -> call("export", Book.marksOf(i), "entity", Book.claim(i)),
            () -> call("export", changes, "entity", Book.REVISED)),
        new Case("proofs", i -> proofs(i, i + 1, 1), () -> proofs(0, n, 100)),
        new Case("transact", _ -> transact(1), () -> transact(n / 10)));
  }

  static Call pull(Object entity, String pattern, Marks marks) {
    return call("pull", marks, "entity", entity, "pattern", pattern);
  }

  static Call timeline(Object entity, Marks marks) {
    return call("history", marks, "entity", entity, "components", true, "limit", (long) PAGE_ROWS);
  }

  static Call call(String name, Marks marks, Object... pairs) {
    Map<String, Object> fields = new HashMap<>(Map.of("timeoutMs", 60_000L));
    for (int i = 0; i < pairs.length; i += 2) {
      fields.put((String) pairs[i], pairs[i + 1]);
    }
    return new Call(name, fields, marks);
  }

  /** The giant's notes came 200 at a time, after the small claims. This is their last quarter. */
  private static Call diff(Book book) {
    long before = book.claims() * 3L / 4 / Book.GIANT_NOTES_AT_ONCE;
    return call(
        "diff",
        Marks.of(before * Book.GIANT_NOTES_AT_ONCE, book.claims()),
        "entity",
        Book.GIANT,
        "from",
        Book.FIRST_CLAIM_T - 1L + book.claims() + before);
  }

  private static Call with(int i, int notes) {
    Object more = Map.of("db/id", Book.claim(i), "claim/notes", Book.notes(0, notes));
    return call(
        "pull",
        Book.marksOf(i).plus(Marks.of(0, notes)),
        "entity",
        Book.claim(i),
        "pattern",
        "[*]",
        "with",
        List.of(more));
  }

  private static Call range(int from, int to) {
    return call(
        "datoms",
        Marks.of(from, to),
        "index",
        "avet",
        "components",
        List.of("claim/tag"),
        "start",
        Marks.text(from),
        "end",
        Marks.text(to));
  }

  private static Call notes(int from, int to) {
    Marks marks = Marks.of((long) Book.NOTES * from, (long) Book.NOTES * to);
    return call("query", marks, "query", NOTES, "args", tags(from, to), "stream", true);
  }

  private static Call totals(int from, int to) {
    return call("query", Marks.of(from, to), "query", TOTALS, "args", tags(from, to));
  }

  private static List<String> tags(int from, int to) {
    return List.of(Marks.text(from), Marks.text(to));
  }

  private static Call log(int from, int to) {
    return call(
        "log",
        marksOf(from, to, 1),
        "from",
        (long) Book.FIRST_CLAIM_T + from,
        "to",
        Book.FIRST_CLAIM_T + to - 1L);
  }

  private static Call proofs(int from, int to, int step) {
    List<Long> ts =
        LongStream.iterate(from, i -> i < to, i -> i + step)
            .mapToObj(i -> Book.FIRST_CLAIM_T + i)
            .toList();
    return call("export", marksOf(from, to, step), "transactions", ts);
  }

  private static Marks marksOf(int from, int to, int step) {
    return IntStream.iterate(from, i -> i < to, i -> i + step)
        .mapToObj(Book::marksOf)
        .reduce(Marks::plus)
        .orElseThrow();
  }

  /** Each new claim has a random unique key. */
  private static Call transact(int claims) {
    List<?> data =
        IntStream.range(0, claims)
            .mapToObj(i ->
                Map.of("claim/key", UUID.randomUUID().toString(), "claim/state", Marks.text(i)))
            .toList();
    return call("transact", Marks.of(0, claims), "data", data);
  }
}
