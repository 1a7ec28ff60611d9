package dev.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.Db;
import dev.varve.model.Scan;
import dev.varve.model.VarveException;
import dev.varve.tx.EntityPredicate;
import dev.varve.tx.TxFunction;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A function or a spec that would have met a hidden fact neither passes nor sees it. */
class HiddenChecksTest {
  /** Makes one kind of read of an entity and an attribute, and goes on even if that fails. */
  public static final class Read implements TxFunction {
    @Override
    public String name() {
      return "test/read";
    }

    @Override
    public List<?> apply(Db db, List<?> arguments) {
      long e = db.resolve(arguments.get(1));
      int a = db.attribute(arguments.get(2)).id();
      try {
        Object _ =
            switch ((String) arguments.getFirst()) {
              case "field" -> db.facts(e, a);
              case "past" -> db.asOf(2).facts(e, a);
              case "entity" -> db.facts(e);
              case "exists" -> db.exists(e);
              case "attributes" -> drained(db.attributesOf(e));
              case "scan" -> drained(db.scan(Scan.attribute(a)));
              case "history" -> drained(db.history(Scan.entity(e, a), 0));
              default -> db.lookup(a, arguments.getFirst());
            };
      } catch (VarveException ignored) {
        // The refusal must not depend on what a function makes of it.
      }
      return List.of();
    }

    private static Object drained(Iterator<?> items) {
      items.forEachRemaining(_ -> {});
      return items;
    }
  }

  public static final class Unhurt implements EntityPredicate {
    @Override
    public String name() {
      return "test/unhurt";
    }

    @Override
    public boolean test(Db db, long e) {
      return db.facts(e, db.attribute("claim/medical").id()).isEmpty();
    }
  }

  @AutoClose private final GuardedClaims claims;

  HiddenChecksTest(@TempDir Path dir) {
    claims = new GuardedClaims(dir, "secret");
  }

  @Test
  void aFunctionThatMeetsAHiddenFactIsForbidden() {
    for (String read :
        List.of(
            "'field', OWN, 'claim/medical'",
            "'field', OWN, 'claim/tags'",
            "'field', FOREIGN, 'claim/status'",
            "'past', CORRECTED, 'note/body'",
            "'entity', OWN, 'claim/number'",
            "'exists', FOREIGN, 'claim/number'",
            "'attributes', OWN, 'claim/number'",
            "'scan', OWN, 'claim/number'",
            "'history', CORRECTED, 'note/body'",
            "'C-2', OWN, 'claim/number'",
            "'a wrong guess', OWN, 'claim/ssn'")) {
      assertThat(read("ann", read)).as(read).isEqualTo("403 forbidden");
    }
    assertThat(read("admin", "'field', OWN, 'claim/tags'")).isEqualTo("403 forbidden");
  }

  @Test
  void oneThatMeetsNoneCommits() {
    for (String read :
        List.of(
            "'field', OWN, 'claim/status'",
            "'field', NOTE, 'claim/medical'",
            "'entity', CORRECTED, 'note/body'",
            "'exists', OWN, 'claim/number'",
            "'scan', OWN, 'party/name'",
            "'C-1', OWN, 'claim/number'",
            "'C-9', OWN, 'claim/number'")) {
      assertThat(read("ann", read)).as(read).isEqualTo("200");
    }
  }

  @Test
  void soItIsWithASpec() {
    claims.admin(
        "{'db/ident': 'claim/unhurt', 'db/doc': 'No injury', 'db.entity/preds': 'test/unhurt'}");
    String ensure = "{'claim/number': '%s', 'claim/region': 'north', 'db/ensure': 'claim/unhurt'}";
    assertThat(claims.transact("ann", ensure.formatted("C-9")).outcome()).isEqualTo("200");
    assertThat(claims.transact("ann", ensure.formatted("C-1")).outcome())
        .isEqualTo("403 forbidden");
    assertThat(claims.transact("admin", ensure.formatted("C-1")).outcome())
        .isEqualTo("409 conflict");
  }

  private String read(String caller, String arguments) {
    return claims.transact(caller, "['test/read', " + arguments + "]").outcome();
  }
}
