package dev.varve.server.readlog;

import dev.varve.model.Instants;
import dev.varve.model.Keyword;
import dev.varve.model.VarveException;
import dev.varve.server.auth.Access;
import dev.varve.server.format.Format;
import dev.varve.server.format.Reply;
import dev.varve.server.route.Found;
import dev.varve.server.route.Request;
import dev.varve.server.route.Route;
import dev.varve.server.route.Spellings;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Searches this peer's {@link ReadLog} and those of the listed peers, and merges what they find.
 */
public record ReadsCall(ReadLog log, Others others) {
  public static final String PATH = "/v1/reads";

  private static final int MAX_ROWS = 10_000;
  private static final int USUAL_ROWS = 200;
  private static final int MAX_MENTIONS = 200;

  /** The cluster's other peers. */
  public interface Others {
    /** Makes this call on each, with a token. The futures are by name, and give the replies. */
    Map<String, CompletableFuture<Map<?, ?>>> ask(
        Map<String, ?> body, String token, Duration limit);
  }

  public Route route() {
    List<String> fields = List.of("client", "mentions", "before", "limit", "local", "timeoutMs");
    return new Route("POST", PATH, Route.Kind.READ, Access.ADMIN, fields, this::answer);
  }

  private Object answer(Request request) {
    int limit = (int) request.number("limit", 1, MAX_ROWS, USUAL_ROWS);
    Instant before =
        switch (request.moment("before")) {
          case null -> Instant.MAX;
          case Instant instant -> instant;
          default ->
              throw VarveException.invalid("before must be an ISO-8601 instant with an offset");
        };
    Predicate<String> wanted = filter(request);
    Duration half = request.timeout().dividedBy(2);
    Map<String, CompletableFuture<Map<?, ?>>> asked = Map.of();
    if (!request.flag("local")) {
      Map<String, @Nullable Object> body = new HashMap<>(request.fields());
      body.put("local", true);
      body.put("timeoutMs", half.toMillis());
      asked = others.ask(body, Objects.requireNonNull(request.client().adminSecret()), half);
    }
    ReadPage own = log.search(before, wanted, limit, () -> request.timeLeft().compareTo(half) > 0);
    List<Map<?, ?>> rows = new ArrayList<>(own.rows());
    Instant next = own.next();
    List<Object> missing = new ArrayList<>();
    own.damaged().forEach(file -> missing.add(gap(log.peer(), file + " has a damaged line")));
    for (Map.Entry<String, CompletableFuture<Map<?, ?>>> other : asked.entrySet()) {
      try {
        Map<?, ?> reply = other.getValue().join();
        ((List<?>) Objects.requireNonNull(reply.get("result")))
            .forEach(row -> rows.add((Map<?, ?>) row));
        if (reply.get("missing") instanceof List<?> gaps) {
          missing.addAll(gaps);
        }
        next = reply.get("next") instanceof String text ? later(next, Instants.parse(text)) : next;
      } catch (RuntimeException e) {
        missing.add(gap(other.getKey(), VarveException.from(e).getMessage()));
      }
    }
    rows.sort(Comparator.comparing(ReadsCall::at).reversed());
    // Every log has been searched back to the end of the page, so the next page misses nothing.
    Instant end = rows.size() > limit ? later(next, at(rows.get(limit - 1))) : next;
    return new Reply()
        .with(
            "result",
            rows.stream()
                .filter(row -> end == null || !at(row).isBefore(end))
                .map(ReadsCall::typed)
                .toList())
        .withOptional("next", end)
        .with("missing", missing)
        .build();
  }

  /** Rows are stored as plain JSON, which has no keywords or instants. */
  private static Object typed(Map<?, ?> row) {
    Map<Keyword, Object> fields = new LinkedHashMap<>();
    row.forEach((name, value) ->
        fields.put(new Keyword((String) name), name.equals("at") ? at(row) : value));
    return fields;
  }

  private static Object gap(String peer, String problem) {
    return new Reply().with("peer", peer).with("problem", problem).build();
  }

  /** Tests a line as text, so that only those that pass are parsed. */
  private static Predicate<String> filter(Request request) {
    String client = request.text("client");
    List<?> given = request.optional("mentions") == null ? List.of() : request.list("mentions");
    if (given.size() > MAX_MENTIONS || given.contains("")) {
      throw VarveException.invalid(
          "mentions takes up to " + MAX_MENTIONS + " values at a time, none empty");
    }
    List<String> mentions =
        given.stream()
            .map(String::valueOf)
            .flatMap(text -> Stream.of(text, Spellings.usual(text)))
            .distinct()
            .map(ReadsCall::inJson)
            .toList();
    Set<Integer> hashes =
        given.stream()
            .flatMap(one -> Found.hashesOf(Objects.requireNonNullElse(one, "")).stream())
            .collect(Collectors.toSet());
    String byClient = client == null ? "" : "\"client\":\"" + inJson(client) + "\",\"call\":";
    return line -> {
      int from = ReadRow.sentAt(line);
      // A line that reports a gap is always shown.
      return from < 0
          || (line.lastIndexOf(byClient, from) >= 0
              // A request that was cut short may have mentioned anything.
              && (mentions.isEmpty()
                  || line.endsWith(ReadRow.CUT)
                  || ReadRow.mayHaveFound(line, hashes)
                  || mentions.stream().anyMatch(word -> has(line, from, word))));
    };
  }

  /** Tells whether a text has a whole word, so that C-1 is not found in C-10. */
  private static boolean has(String text, int from, String word) {
    for (int at = text.indexOf(word, from); at >= 0; at = text.indexOf(word, at + 1)) {
      int end = at + word.length();
      if ((!Character.isLetterOrDigit(text.charAt(at - 1)) || followsEscape(text, at))
          && (end == text.length() || !Character.isLetterOrDigit(text.charAt(end)))) {
        return true;
      }
    }
    return false;
  }

  /** Tells whether the letter or digit before a place is part of an escape, as for a new line. */
  private static boolean followsEscape(String text, int at) {
    return text.startsWith("\\", at - 2) || text.startsWith("\\u", at - 6);
  }

  private static String inJson(String text) {
    String quoted = new String(Format.JSON.encode(text), StandardCharsets.UTF_8).strip();
    return quoted.substring(1, quoted.length() - 1);
  }

  private static Instant at(Map<?, ?> row) {
    return Instants.parse(String.valueOf(row.get("at")));
  }

  private static Instant later(@Nullable Instant first, Instant second) {
    return first != null && first.isAfter(second) ? first : second;
  }
}
