package dev.varve.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Connection;
import dev.varve.api.Query;
import dev.varve.db.DbConfig;
import dev.varve.model.Index;
import dev.varve.peer.PeerConfig;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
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
    Query split =
        Query.of("[:find ?s :in ?s :where [(clojure.string/split ?s \"\")]]", LONG.repeat(6));
    assertThatThrownBy(() -> claims.varve.db().query(split))
        .hasMessageContaining("bytes of memory");
    assertThatThrownBy(() -> claims.varve.db().query(split.withMaxBytes(1L << 30)))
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

  @Test
  void theEntitiesThatReferToOneCount(@TempDir Path directory) {
    PeerConfig usual = PeerConfig.defaults();
    DbConfig small = new DbConfig(1 << 20, 1 << 20, 1 << 18, 1 << 15, 1 << 14, 128 << 10);
    try (Connection varve =
        Embedded.open(
            directory,
            NodeConfig.embedded(),
            new PeerConfig(small, usual.runs(), usual.feed(), usual.connectTimeout()))) {
      varve.transact(Claims.SCHEMA);
      varve.transact("[{:desk/name \"head\"}]");
      List<String> head = List.of("desk/name", "head");
      List<?> claims = Collections.nCopies(2000, Map.of("claim/adjuster", head));
      varve.transact(claims);
      assertThat((List<?>) varve.db().entity(head).get("claim/_adjuster")).hasSize(2000);

      varve.transact(claims);
      varve.transact(claims);
      assertThatThrownBy(() -> varve.db().entity(head).get("claim/_adjuster"))
          .hasMessageContaining("this read needs over");
      assertThat(varve.db().datoms(Index.VAET, head)).hasSize(6000);
    }
  }
}
