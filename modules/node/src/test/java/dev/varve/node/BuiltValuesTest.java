package dev.varve.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Query;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a read builds is counted or bounded, as what it fetches is. */
class BuiltValuesTest {
  private static final String LONG = "a".repeat(200_000);

  private static Claims claims;

  @BeforeAll
  static void load(@TempDir Path directory) {
    claims = new Claims(directory);
    claims.varve.transact(
        IntStream.range(100, 140)
            .mapToObj(
                i -> Map.of("claim/number", "D-" + i, "claim/days", i, "claim/tags", List.of(LONG)))
            .toList());
  }

  @AfterAll
  static void close() {
    claims.close();
  }

  @Test
  void longKeywordsCount() {
    Query query =
        Query.of(
            "[:find ?k :in ?s :where [(range 100) [?i ...]] [(str ?s ?i) ?text] [(keyword ?text) ?k]]",
            LONG);
    assertThatThrownBy(() -> claims.varve.db().query(query.withMaxBytes(8 << 20)))
        .hasMessageContaining("needs more than");
  }

  @Test
  void groupsAndPartsAreBounded() {
    String groups = "(".repeat(100) + ".*" + ")".repeat(100);
    assertThatThrownBy(
            () -> claims.ask("[:find ?s :in ?p ?s :where [(re-find ?p ?s)]]", groups, LONG))
        .hasMessageContaining("the groups hold");
    assertThatThrownBy(() ->
            claims.ask("[:find ?s :in ?s :where [(clojure.string/split ?s \"\")]]", LONG.repeat(6)))
        .hasMessageContaining("parts");
  }

  @Test
  void aStreamOfLargePullsGivesEachOnce() {
    List<Object> days = new ArrayList<>();
    claims.varve.db().stream(
            Query.of(
                "[:find [(pull ?c [:claim/days :claim/tags]) ...] :where [?c :claim/days ?d] [(>= ?d 100)]]"))
        .forEach(row -> days.add(((Map<?, ?>) row).get("claim/days")));

    assertThat(days)
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(100, 140).mapToObj(i -> (long) i).toList());
  }
}
