package dev.varve.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Database;
import dev.varve.api.Query;
import dev.varve.model.Viewer;
import dev.varve.server.TestServer.Answer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A cursor holds exactly as long as the rows before it still begin the caller's answer. */
class PagesUnderPolicyTest {
  private static final String TAGS = "[:find [?v ...] :with ?c :where [?c :claim/tags ?v]%s]";

  /** A call, with the fields of each page, of only the first, and of the whole answer. */
  record Read(String call, String paged, String first, String whole) {
    static Read history(String fields, String first, int limit) {
      return new Read("history", fields + ", 'limit': " + limit, first, fields + first);
    }

    static Read query(String offset, String limit, String fields) {
      return new Read(
          "query",
          "'query': '" + TAGS.formatted(offset + limit) + "'" + fields,
          "",
          "'query': '" + TAGS.formatted(offset) + "'");
    }
  }

  private record Place(Read read, List<Object> given, Object cursor) {}

  static final List<Read> READS =
      List.of(
          Read.history("'entity': OWN", "", 1),
          Read.history("'entity': OWN, 'attribute': 'claim/status'", "", 1),
          Read.history("'entity': ['claim/number', 'C-1'], 'components': true", "", 2),
          Read.history("'entity': OWN, 'components': true", ", 'from': 6", 1),
          Read.query("", "", ", 'limit': 1"),
          Read.query("", " :limit 1", ""),
          Read.query(" :offset 1", " :limit 2", ", 'limit': 3"));

  @AutoClose private final GuardedClaims claims;

  PagesUnderPolicyTest(@TempDir Path dir) {
    claims = new GuardedClaims(dir, "secret");
    for (String word : List.of("b", "c", "t")) {
      claims.admin(
          "{'db/id': OWN, 'claim/status': '$', 'claim/tags': ['$']}, ['db/add', NOTE, 'note/body', '$']"
              .replace("$", word));
    }
    claims.admin("{'claim/region': 'north', 'claim/tags': ['c', 'u', 'v', 'w']}");
  }

  @ParameterizedTest
  @FieldSource("READS")
  void thePagesMakeUpTheWhole(Read read) {
    assertThat(places(read)).hasSizeGreaterThan(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "['db/add', OWN, 'claim/status', 'later']",
        "['db/add', OWN, 'claim/region', 'south']",
        "['db/withhold', OWN, 'claim/status', 5]",
        "['db/withhold', OWN, 'claim/tags', 6]",
        "['db/withhold', NOTE, 'note/body', 6]",
        "['db/release', OWN, 'claim/tags', 2]",
        "['db/release', OWN, 'claim/tags', 2, 'secret'], ['db/withhold', OWN, 'claim/tags', 2, 'a']",
        "['db/add', OWN, 'claim/medical', NOTE]",
        "['db/setPolicy', [{'group': '*', 'write': ['*']}]]",
        "['db/setPolicy', []]"
      })
  void aCursorIsInvalidJustIfTheRowsBeforeItHaveChanged(String change) {
    List<Place> places = READS.stream().flatMap(read -> places(read).stream()).toList();
    claims.admin(change);
    for (Place place : places) {
      List<?> whole = whole(place.read);
      int given = place.given.size();
      Answer page = page(place.read, place.cursor);
      if (whole.size() >= given && whole.subList(0, given).equals(place.given)) {
        assertThat(page.outcome()).as("%s", place).isEqualTo("200");
        follow(place.read, place.given, page);
      } else {
        assertThat(page.text()).as("%s", place).contains("invalid", "start again");
      }
    }
  }

  @Test
  void soItIsIfOnlyAnArgumentIsAUsersView() {
    Database plain = claims.connection.db();
    Supplier<Query> tags =
        () ->
            Query.of(
                "[:find [?v ...] :in $ann :where [$ann _ :claim/tags ?v]]",
                plain.as(Viewer.of("ann", "adjusters", "north")));
    String cursor = plain.query(tags.get().page(1, null)).next();
    assertThat(plain.query(tags.get().page(1, cursor))).containsExactly("b");
    claims.admin("['db/add', OWN, 'claim/region', 'south']");
    assertThatThrownBy(() -> plain.query(tags.get().page(1, cursor)))
        .hasMessageContaining("start again");
  }

  private List<Place> places(Read read) {
    return follow(read, List.of(), ask(read, read.paged + read.first));
  }

  /** Reads on to the last page, and checks all the rows against the whole answer. */
  private List<Place> follow(Read read, List<Object> given, Answer first) {
    List<Object> rows = new ArrayList<>(given);
    List<Place> places = new ArrayList<>();
    for (Answer page = first; ; page = page(read, page.at("next"))) {
      assertThat(page.outcome()).as("%s after %s", read, rows).isEqualTo("200");
      rows.addAll(rows(page));
      if (page.at("next") == null) {
        assertThat(rows).as("%s", read).isEqualTo(whole(read));
        return places;
      }
      places.add(new Place(read, List.copyOf(rows), page.at("next")));
    }
  }

  private List<?> whole(Read read) {
    return rows(ask(read, read.whole + ", 'asOf': 8"));
  }

  /** A change keeps its place when its user or reason comes into view. */
  private static List<?> rows(Answer page) {
    return ((List<?>) page.at("result"))
        .stream()
            .map(row ->
                row instanceof Map<?, ?> change
                    ? Stream.of("e", "a", "v", "t", "added").map(change::get).toList()
                    : row)
            .toList();
  }

  private Answer page(Read read, Object cursor) {
    return ask(read, read.paged + ", 'cursor': '" + cursor + "'");
  }

  private Answer ask(Read read, String fields) {
    return claims.as("ann").post(read.call, GuardedClaims.withIds("{" + fields + "}"));
  }
}
