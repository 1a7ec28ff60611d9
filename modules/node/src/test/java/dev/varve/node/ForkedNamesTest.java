package dev.varve.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Basis;
import dev.varve.api.Bookmark;
import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.api.ExportRequest;
import dev.varve.api.Ident;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A read of the past takes later names, and after a fork each history gives its own. */
class ForkedNamesTest {
  private static final String AMOUNT = "[:find ?n . :where [_ :claim/amount ?n]]";

  record Claim(@Ident("claim/amount") @Nullable Long amount) {}

  @Test
  void aNameFromAfterTheForkNeedsThisDatabasesIdentity(@TempDir Path dir) throws IOException {
    Bookmark fork;
    try (Connection varve = Embedded.open(dir.resolve("parent"))) {
      varve.transact(
          """
          [{:db/ident :claim/paid :db/valueType :long :db/cardinality :one}
           {:db/ident :claim/reserve :db/valueType :long :db/cardinality :one}]
          """);
      varve.transact("[{:db/ident :claim/first :claim/paid 1 :claim/reserve 2}]");
      fork = varve.db().bookmark();
    }
    Fixture.backUp(dir.resolve("parent"), dir.resolve("backup"));
    try (Connection varve = Embedded.open(dir.resolve("parent"))) {
      varve.transact("[[:db/add :claim/paid :db/ident :claim/amount]]");
      assertThat(varve.db().asOf(fork).query(AMOUNT)).isEqualTo(1L);
    }
    UUID child = Embedded.restore(dir.resolve("backup"), dir.resolve("child")).id();
    try (Connection varve = Embedded.open(dir.resolve("child"), child)) {
      varve.transact("[[:db/add :claim/reserve :db/ident :claim/amount]]");
      assertThat(varve.db().asOf(fork).query(AMOUNT)).isEqualTo(2L);
    }

    try (Connection varve = Embedded.open(dir.resolve("child"))) {
      ExportRequest byLaterName = ExportRequest.history(":claim/amount");
      assertThatThrownBy(() -> varve.export(Basis.NEWEST.asOf(fork), byLaterName))
          .hasMessageContaining("after the fork");
      for (Database past : List.of(varve.db().asOf(fork), varve.db().asOf(fork.t()))) {
        assertThat(varve.db().asOf(new Bookmark(child, fork.t())).query(AMOUNT)).isEqualTo(2L);
        assertThatThrownBy(() -> past.query(AMOUNT)).hasMessageContaining("after the fork");
        assertThatThrownBy(() -> past.pull("[:claim/amount]", ":claim/first"))
            .hasMessageContaining("after the fork");
        assertThatThrownBy(() -> past.pull(Claim.class, ":claim/first"))
            .hasMessageContaining("after the fork");
        assertThatThrownBy(() ->
                past.query(Claim.class, "[:find [(pull ?e [*]) ...] :where [?e :claim/paid]]"))
            .hasMessageContaining("amount");
        assertThat(past.query("[:find ?n . :where [_ :claim/reserve ?n]]")).isEqualTo(2L);
      }
    }
  }
}
