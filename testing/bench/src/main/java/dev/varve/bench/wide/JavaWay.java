package dev.varve.bench.wide;

import dev.varve.api.Basis;
import dev.varve.api.Change;
import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.api.Entity;
import dev.varve.api.ExportRequest;
import dev.varve.api.Fact;
import dev.varve.api.HistoryRequest;
import dev.varve.api.Query;
import dev.varve.model.Index;
import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Calls a peer in this process. */
record JavaWay(Connection connection) implements Way {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  @Override
  public @Nullable Object call(String name, Map<String, Object> fields) {
    Function<String, Object> field = key -> Objects.requireNonNull(fields.get(key), key);
    Database saved = connection.db();
    Database db =
        fields.get("with") instanceof List<?> data ? saved.with(TxRequest.of(data)).after() : saved;
    return switch (name) {
      case "transact" -> transact((List<?>) field.apply("data"));
      case "pull" -> db.pull(field.apply("pattern"), field.apply("entity"));
      case "entity" -> navigate(Objects.requireNonNull(db.entity(field.apply("entity"))));
      case "datoms" -> all(scan(db, fields, (List<?>) field.apply("components")));
      case "query" -> {
        Query query =
            Query.of(field.apply("query"), ((List<?>) field.apply("args")).toArray())
                .within(PATIENCE);
        yield all(fields.containsKey("stream") ? db.stream(query) : db.query(query));
      }
      case "history" -> history(db, field.apply("entity"), fields.containsKey("components"));
      case "diff" -> db.diff(field.apply("entity"), db.asOf((Long) field.apply("from")));
      case "log" -> all(connection.log((Long) field.apply("from"), (Long) field.apply("to")));
      case "export" -> {
        List<?> ts = (List<?>) fields.getOrDefault("transactions", List.of());
        yield connection.export(
            Basis.NEWEST,
            new ExportRequest(
                fields.get("entity"), ts.stream().map(Long.class::cast).toList(), null));
      }
      default -> throw new IllegalArgumentException(name);
    };
  }

  private Object transact(List<?> data) {
    try {
      return connection.transactAsync(TxRequest.of(data), null, PATIENCE).join();
    } catch (CompletionException e) {
      throw VarveException.from(e);
    }
  }

  private static Iterable<Fact> scan(Database db, Map<String, Object> fields, List<?> components) {
    return fields.containsKey("start")
        ? db.indexRange(components.getFirst(), fields.get("start"), fields.get("end"))
        : db.datoms(
            Index.valueOf(String.valueOf(fields.get("index")).toUpperCase(Locale.ROOT)),
            components.toArray());
  }

  private static List<@Nullable Object> navigate(Entity claim) {
    List<@Nullable Object> values = new ArrayList<>();
    values.add(claim.get("claim/tag"));
    for (Object note : (List<?>) Objects.requireNonNull(claim.get("claim/notes"))) {
      values.add(((Entity) note).get("note/text"));
    }
    return values;
  }

  private static List<Change> history(Database db, Object entity, boolean components) {
    HistoryRequest request =
        components ? HistoryRequest.of(entity).withComponents() : HistoryRequest.of(entity);
    List<Change> changes = new ArrayList<>();
    String cursor = null;
    do {
      HistoryRequest.Page page = db.history(request.page(Cases.PAGE_ROWS, cursor));
      changes.addAll(page.changes());
      cursor = page.next();
    } while (cursor != null);
    return changes;
  }

  private static List<@Nullable Object> all(Iterable<? extends @Nullable Object> items) {
    List<@Nullable Object> all = new ArrayList<>();
    items.forEach(all::add);
    return all;
  }
}
