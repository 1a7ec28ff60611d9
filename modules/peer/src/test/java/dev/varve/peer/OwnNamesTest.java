package dev.varve.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Basis;
import dev.varve.api.Database;
import dev.varve.db.DbConfig;
import dev.varve.db.TieredDb;
import dev.varve.feed.Follower;
import dev.varve.feed.Following;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.Frame;
import dev.varve.model.Position;
import dev.varve.model.TxRequest;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimWorld;
import dev.varve.tx.rules.TxRules;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A read of the past on a peer that has acknowledged an attribute, and has yet to hear of it. */
class OwnNamesTest {
  record Claim(Long reserve, Long extra) {}

  private final Host host = new SimWorld(1).host("peer", Role.PEER);
  private final TieredDb live = TieredDb.empty(host, DbConfig.defaults());
  private final TxRules rules = new TxRules();
  private final Queue<Frame> onItsWay = new ArrayDeque<>();
  private Database past;

  @BeforeEach
  void acknowledge() {
    live.append(frame(attribute("claim/reserve")));
    live.append(frame(Map.of("db/ident", "claim/first", "claim/reserve", 100)));
    onItsWay.add(frame(attribute("claim/extra")));
    DatabaseInfo info = new DatabaseInfo(new UUID(1, 1));
    Bases bases = new Bases(host, info, new Numbering(info, null), feed(), null);
    bases.acknowledged(3);
    past =
        PeerDatabase.of(
            new PeerDatabase.Shared(
                host, bases, new Patterns(), null, null, rules, null, null, _ -> {}, null, null),
            bases.reach(Basis.NEWEST.asOf(2)));
  }

  @Test
  void aKnownNameWaitsForNothing() {
    assertThat(past.pull("[:claim/reserve]", ":claim/first")).containsValue(100L);
    assertThat(live.latest().t()).isEqualTo(2);
  }

  @Test
  void theNewNameReadsAsAbsent() {
    assertThat(past.pull("[:claim/reserve :claim/extra]", ":claim/first")).hasSize(1);
    assertThatThrownBy(() -> past.pull("[:claim/other]", ":claim/first"))
        .hasMessageContaining("unknown attribute");
  }

  @Test
  void aRecordMayUseIt() {
    assertThat(past.pull(Claim.class, ":claim/first")).isEqualTo(new Claim(100L, null));
  }

  @Test
  void aPeerThatIsCutOffIsNotReady() {
    onItsWay.clear();
    assertThatThrownBy(() -> past.pull("[:claim/extra]", ":claim/first"))
        .hasMessageContaining("has not been reached");
  }

  /** Returns a feed that moves only for one who waits. */
  private Following feed() {
    return (Following)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Following.class},
            (_, method, _) -> {
              while (method.getName().equals("await") && !onItsWay.isEmpty()) {
                live.append(onItsWay.remove());
              }
              Position position = new Position(live.latest().t(), Position.NEVER, true);
              return method.getName().equals("view")
                  ? new Follower.View(live.latest(), position)
                  : position;
            });
  }

  private Frame frame(Map<String, ?> entity) {
    return rules.speculate(
        live.latest(), TxRequest.of(List.of(entity)), "test", live.latest().t() + 1, true);
  }

  private static Map<String, ?> attribute(String name) {
    return Map.of("db/ident", name, "db/valueType", "long", "db/cardinality", "one");
  }
}
