package dev.varve.tx;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.DbConfig;
import dev.varve.db.TieredDb;
import dev.varve.db.scan.NoRuns;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.Scan;
import dev.varve.tx.cache.CurrentValueCache;
import dev.varve.tx.protocol.EncodedRequest;
import dev.varve.tx.rules.Plan;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** What a writer's summary knows, and that it stays out of the way where it does not. */
class PresentTest {
  private final Ledger ledger = new Ledger(Ledger.CLAIMS);
  private final CurrentValueCache present = (CurrentValueCache) ledger.live;

  @Test
  void aRevisedAttributeIsKeptFromThenOnAndOthersAreNot() {
    ledger.tx("{:claim/number \"A\" :claim/amount 1M :claim/notes [{:note/body \"long\"}]}");
    long claim = Ids.of(1, 0);
    assertThat(present.facts(claim, id("claim/amount"))).isNull();

    ledger.tx("[:db/add [:claim/number \"A\"] :claim/amount 2M]");
    ledger.tx("{:claim/number \"A\" :claim/amount 3M :claim/notes [{:note/body \"longer\"}]}");

    assertThat(ledger.show(present.facts(claim, id("claim/amount"))))
        .containsExactly("+1.0 claim/amount 3");
    assertThat(present.facts(claim, id("claim/notes"))).isNull();
    assertThat(present.facts(claim + 1, id("note/body"))).isNull();
    assertThat(present.nextMember(1)).isEqualTo(3);
    assertThat(present.holder(id("claim/number"), "A", true)).isEqualTo(claim);
    assertThat(present.holder(id("claim/number"), "B", false)).isEqualTo(Ids.NONE);
  }

  @Test
  void valuesFromBeforeAnAttributeBecameUniqueAreFound() {
    ledger.tx("{:note/body \"first\"}");
    ledger.tx("[:db/add :note/body :db/unique :db.unique/value]");
    assertThat(ledger.refusal("{:note/body \"first\"}")).startsWith("unique");

    ledger.tx("[:db/retract :note/body :db/unique :db.unique/value]");
    ledger.tx("{:note/body \"second\"}");
    ledger.tx("[:db/add :note/body :db/unique :db.unique/value]");
    assertThat(ledger.refusal("{:note/body \"second\"}")).startsWith("unique");
  }

  @Test
  void anAttributeThatOutgrowsItsRecordIsLeftToTheDatabase() {
    ledger.tx("{:claim/number \"A\" :claim/amount 0M}");
    for (int i = 1; i <= 60; i++) {
      ledger.tx("{:claim/number \"A\" :claim/amount %sM :claim/tags \"%s\"}".formatted(i, tag(i)));
    }
    assertThat(present.facts(Ids.of(1, 0), id("claim/tags"))).isNull();
    assertThat(present.facts(Ids.of(1, 0), id("claim/amount"))).hasSize(1);

    assertThat(ledger.tx("{:claim/number \"A\" :claim/amount 7M :claim/tags \"" + tag(1) + "\"}"))
        .containsExactly("-1.0 claim/amount 60", "+1.0 claim/amount 7");
  }

  @Test
  void aListThatHasShrunkIsKeptAgain() {
    ledger.tx("{:claim/number \"A\"} {:claim/number \"B\" :claim/tags \"b\"}");
    ledger.tx("{:claim/number \"B\" :claim/tags \"c\"}");
    ledger.tx("{:claim/number \"A\" :claim/tags \"a\"}");
    ledger.tx("{:claim/number \"A\" :claim/tags \"" + "x".repeat(5000) + "\"}");
    ledger.tx("[:db/retract 1048576 :claim/tags]");
    assertThat(present.facts(Ids.of(1, 0), id("claim/tags"))).isNull();
    double loads = ledger.host.metrics().values().get("present_loads");

    ledger.tx("{:claim/number \"A\" :claim/tags \"too soon\"}");
    assertThat(ledger.host.metrics().values()).containsEntry("present_loads", loads);
    ledger.world.runFor(Duration.ofSeconds(1));
    ledger.tx("{:claim/number \"A\" :claim/tags \"short\"}");
    assertThat(ledger.show(present.facts(Ids.of(1, 0), id("claim/tags"))))
        .containsExactly("+1.0 claim/tags short", "+1.0 claim/tags too soon");
  }

  @Test
  void aGiantFamilyIsLeftToTheDatabase() {
    ledger.tx("{:claim/number \"A\" :claim/notes [" + "{:note/body \"n\"}".repeat(20_000) + "]}");
    assertThat(present.nextMember(1)).isNegative();

    assertThat(ledger.tx("{:claim/number \"A\" :claim/notes [{:note/body \"last\"}]}"))
        .containsExactly("+1.0 claim/notes 1.20001", "+1.20001 note/body last");
  }

  @Test
  void itsMemoryIsBoundedAndKeepsWhatIsInUse() {
    Ledger small = new Ledger(true, 64 << 10);
    small.tx(Ledger.CLAIMS);
    for (int i = 0; i < 3000; i++) {
      small.tx("{:claim/number \"C%s\"} {:claim/number \"hot\" :claim/amount %sM}".formatted(i, i));
    }
    Map<String, Double> figures = small.host.metrics().values();
    assertThat(figures.get("present_bytes")).isBetween(30_000.0, 41_000.0);
    assertThat(figures.get("present_loads")).isEqualTo(1);
    assertThat(small.tx("{:claim/number \"C0\" :claim/code 1}"))
        .containsExactly("+1.0 claim/code 1");
  }

  @Test
  void aFamilyThatChangesWhileItIsLoadedCatchesUp() {
    Ledger source = new Ledger(true, 0);
    TieredDb tiered = TieredDb.empty(source.host, DbConfig.defaults());
    CurrentValueCache summary = new CurrentValueCache(tiered, new NoRuns(), 1 << 20, source.host);
    Consumer<String> commit = data -> summary.append(source.commit(Ledger.request(data)));
    commit.accept(Ledger.CLAIMS);
    commit.accept("{:claim/number \"A\" :claim/amount 1M :claim/related :claim/code}");
    long claim = Ids.of(1, 0);
    assertThat(summary.knows(claim, id("claim/amount"))).isFalse();

    summary.loadAll(
        List.of(Scan.entity(claim, id("claim/amount"))),
        _ -> commit.accept("{:claim/number \"A\" :claim/amount 2M}"));
    assertThat(ledger.show(summary.facts(claim, id("claim/amount"))))
        .containsExactly("+1.0 claim/amount 2");
  }

  @Test
  void aComponentWhoseHintIsLostIsFoundInTheFamilyThatIsChangedWithIt() {
    ledger.tx("{:claim/number \"A\" :claim/notes [{:claim/alias \"x\"} {:claim/alias \"y\"}]}");
    ledger.tx("{:claim/number \"B\"}");
    present.hint(id("claim/alias"), "y", Ids.of(2, 0));
    String both =
        "[:db/add [:claim/number \"%s\"] :claim/code 1] [:db/add [:claim/alias \"y\"] :claim/code 2]";

    assertThat(firstReads(both.formatted("B"))).containsExactly(Scan.value(id("claim/alias"), "y"));
    assertThat(firstReads(both.formatted("A"))).isEmpty();
    assertThat(ledger.tx(both.formatted("A")))
        .containsExactly("+1.0 claim/code 1", "+1.2 claim/code 2");
  }

  private List<Scan> firstReads(String operations) {
    Plan plan = ledger.rules.plan(ledger.db(), EncodedRequest.of(Ledger.request(operations)));
    return ledger.rules.firstReads(ledger.db(), plan);
  }

  private static String tag(int number) {
    return number + "x".repeat(100);
  }

  private int id(String name) {
    return ledger.db().schema().attribute(Keyword.of(name)).id();
  }
}
