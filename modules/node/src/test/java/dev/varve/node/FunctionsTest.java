package dev.varve.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.model.VarveException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The functions that a query can call, where a literal case says more than a generated one. */
class FunctionsTest {
  private static Claims claims;

  @BeforeAll
  static void load(@TempDir Path directory) {
    claims = new Claims(directory);
  }

  @AfterAll
  static void close() {
    claims.close();
  }

  @Test
  void clojuresHintsAndRegularExpressions() {
    assertThat(call("(.startsWith ^String ?s \"C\")", "C-17")).isEqualTo("true");
    assertThat(call("(re-find #\"\\d+\" ?s)", "C-17")).isEqualTo("\"17\"");
    assertThat(call("(re-matches #\"(\\w)-(x)?\\d+\" ?s)", "C-17"))
        .isEqualTo("[\"C-17\" \"C\" nil]");
    assertThat(call("(re-matches #\"\\d+\" ?s)", "C-17")).isEqualTo("nil");
    assertThat(call("(clojure.string/split ?s #\"-\")", "C-17-")).isEqualTo("[\"C\" \"17\"]");
    assertThat(call("(clojure.string/join \", \" ?s)", List.of(1, "a"))).isEqualTo("\"1, a\"");
    assertThat(call("(.replace ?s \".\" \"$1\")", ".a.")).isEqualTo("\"$1a$1\"");
  }

  @Test
  void numbers() {
    assertThat(call("(Long/parseLong ?s)", "-17")).isEqualTo("-17");
    assertThat(call("(Math/ceil ?s)", 1.25)).isEqualTo("2.0");
    assertThat(call("(Math/sqrt ?s)", 9)).isEqualTo("3.0");
    assertThatThrownBy(() -> call("(Math/sqrt ?s)", -1)).isInstanceOf(VarveException.class);
  }

  @Test
  void entitiesAndIdents() {
    assertThat(
            claims.ask(
                "[:find ?i . :where [(datomic.api/entid $ :claim/days) ?e] [(datomic.api/ident $ ?e) ?i]]"))
        .isEqualTo(":claim/days");
  }

  @Test
  void oneCallCannotRunAway() {
    String text = "a".repeat(200_000);
    assertThatThrownBy(() -> call("(re-find #\"(.*a){12}b\" ?s)", "a".repeat(60)))
        .hasMessageContaining("the search takes more than");
    assertThatThrownBy(() -> call("(.contains ?s \"" + "a".repeat(3000) + "b\")", text))
        .hasMessageContaining("the search takes more than");
    assertThatThrownBy(() -> call("(re-matches #\"(a|b)*\" ?s)", text))
        .hasMessageContaining("repeats a group too often");
    assertThat(call("(.indexOf ?s \"" + "b".repeat(9000) + "\")", text + "b".repeat(9000)))
        .isEqualTo("200000");
    assertThat(call("(.toUpperCase ?s)", "ß😀".repeat(100_000)))
        .isEqualTo('"' + "SS😀".repeat(100_000) + '"');
  }

  private static String call(String call, Object argument) {
    return claims.ask("[:find ?x . :in $ ?s :where [" + call + " ?x]]", argument);
  }
}
