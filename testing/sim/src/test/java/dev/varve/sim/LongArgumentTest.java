package dev.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Database;
import java.lang.ref.WeakReference;
import java.util.List;
import org.junit.jupiter.api.Test;

class LongArgumentTest {
  private static final String QUERY =
      "[:find ?c :in $ ?least :where [?c :claim/number ?n] [(> ?n ?least)] [?c :claim/status :open]]";

  @Test
  void aPeerDoesNotKeepItWithARelaysEstimate() {
    Stage.play(
        1,
        stage -> {
          WeakReference<String> text = asked(stage.restart("p1").peer().db(), "x".repeat(1 << 20));

          System.gc();

          assertThat(text.refersTo(null)).isTrue();
        });
  }

  private static WeakReference<String> asked(Database db, String text) {
    assertThat(db.query(QUERY, text)).isEqualTo(List.of());
    return new WeakReference<>(text);
  }
}
