package dev.varve.extract;

import com.carrotsearch.hppc.IntObjectHashMap;
import dev.varve.db.tables.SqlNames;
import dev.varve.model.Attribute;
import dev.varve.model.Schema;
import dev.varve.model.VarveException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The tables of one extract, and where each attribute is in them. Immutable. */
final class Tables {
  /**
   * An attribute's place.
   *
   * @param movedFrom its table at the extract's start, if a new name or cardinality has since given
   *     it another column
   */
  record Slot(Table table, int column, boolean many, @Nullable Table movedFrom) {}

  private final List<Table> all;
  private final boolean hasMoves;
  private final IntObjectHashMap<Slot> slots = new IntObjectHashMap<>();

  /** Takes the schemas at the extract's end and at its start. */
  Tables(Schema schema, Schema earlier, Typing typing) {
    Map<Integer, SqlNames.Place> now = SqlNames.of(schema);
    Map<Integer, SqlNames.Place> before = SqlNames.of(earlier);
    Map<Integer, SqlNames.Place> lists = SqlNames.listsOf(schema);
    Set<SqlNames.Place> ofLists = Set.copyOf(lists.values());
    Map<String, Table> byName = new LinkedHashMap<>();
    Function<SqlNames.Place, Table> tableAt =
        place ->
            byName.computeIfAbsent(
                place.table(),
                name ->
                    new Table(
                        byName.size(),
                        name,
                        new ArrayList<>(),
                        ofLists.contains(place),
                        typing.hasHistory()));
    now.forEach((id, place) -> {
      Attribute attribute = schema.attributeOf(id);
      if (typing.hasHistory()
          && List.of(SqlNames.FROM_T, SqlNames.TO_T)
              .contains(place.column().toLowerCase(Locale.ROOT))) {
        throw VarveException.invalid(
            "--history: rename %s, since a history has a column %s of its own"
                .formatted(attribute.ident().text(), place.column()));
      }
      Table table = tableAt.apply(place);
      SqlNames.Place was = before.getOrDefault(id, place);
      Table movedFrom = was.equals(place) ? null : tableAt.apply(was);
      slots.put(id, new Slot(table, table.columns().size(), attribute.many(), movedFrom));
      table.columns().add(new Column(place.column(), attribute, typing));
      // One column cannot hold the several values that it may have had.
      SqlNames.Place list = lists.get(id);
      if (typing.hasHistory() && list != null && !attribute.many()) {
        tableAt.apply(list).columns().add(new Column(list.column(), attribute, typing));
      }
    });
    all = List.copyOf(byName.values());
    hasMoves = !now.entrySet().containsAll(before.entrySet());
  }

  List<Table> all() {
    return all;
  }

  int columnCount() {
    return slots.size() + all.size();
  }

  Slot slot(int attribute) {
    return slots.get(attribute);
  }

  boolean hasMoves() {
    return hasMoves;
  }
}
