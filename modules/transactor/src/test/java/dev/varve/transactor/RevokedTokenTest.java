package dev.varve.transactor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.BuiltIns;
import dev.varve.model.TxResult;
import dev.varve.runtime.Host;
import dev.varve.runtime.Network;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import dev.varve.tx.protocol.TxProtocol;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** The writer judges a call's token, whatever its peer believes. */
class RevokedTokenTest {
  private static final String OPEN = "{:claim/number \"C\" :claim/count 0}";

  private final Rig rig = new Rig();

  @Test
  void aRevokedTokenSavesNothingAndHearsNoVerdictButASavedWriteIsNotRefused() {
    assertThat(rig.a.relay("saved", OPEN, 0)).isEqualTo("t=2");
    rig.a.tokens.revoked = true;
    assertThat(rig.a.relay("late", OPEN, 0)).isEqualTo("unauthorized");
    assertThat(rig.a.relay("swap", "[:db/cas [:claim/number \"C\"] :claim/count 1 2]", 0))
        .isEqualTo("unauthorized");
    assertThat(rig.a.relay("saved", OPEN, 0)).isEqualTo("t=2");

    rig.a.tokens.revoked = false;
    assertThat(rig.a.relay("late", OPEN, 0)).isEqualTo("t=3");
  }

  @Test
  void aWriterWithAnOldListAsksBeforeItSaves() {
    rig.a.tokens.recent = false;
    CompletableFuture<TxResult> write = rig.a.forward("late", OPEN, 0);
    rig.run(500);
    assertThat(write).isNotDone();
    rig.a.tokens.revoked = true;
    rig.a.tokens.recent = true;
    rig.a.tokens.refreshed.complete(Unit.UNIT);
    assertThat(rig.outcome(write)).isEqualTo("unauthorized");
  }

  @Test
  void aWriterThatLearnsNothingByAskingHandsTheCallBack() {
    rig.a.tokens.recent = false;
    rig.a.tokens.refreshed.complete(Unit.UNIT);
    assertThat(rig.world.await(rig.a.forward("late", OPEN, 0))).isNull();
    assertThat(rig.logged(BuiltIns.TX_KEY)).doesNotContain("late");
  }

  @Test
  void aCallThatIsStillBeingPreparedSavesNothingOnceItsCertificateIsRevoked() {
    AtomicBoolean revoked = new AtomicBoolean();
    Host app = rig.world.host(new Network.Caller("app", Role.PEER, -1, revoked::get), null);
    // The second waits behind the first, which has its key and waits to learn about its token.
    rig.a.tokens.recent = false;
    rig.a.forward("late", OPEN, 0);
    rig.run(100);
    CompletableFuture<TxResult> write = rig.a.send(app, "late", OPEN, null);
    rig.run(100);
    revoked.set(true);
    rig.world.await(rig.a.tokens.settled.get());
    assertThat(write).isNotDone();

    rig.a.tokens.refreshed.complete(Unit.UNIT);
    assertThat(rig.outcome(write)).isEqualTo("unavailable");
    assertThat(rig.outcome(rig.a.send("late", OPEN))).isEqualTo("t=2");
  }

  /** Certificates are judged by whatever list the node has. */
  @Test
  void aTransactorWithAnOldListAsksBeforeItBeginsToWrite() {
    rig.b.tokens.recent = false;
    CompletableFuture<Long> epoch = rig.b.ask(TxProtocol.TAKE_OVER);
    rig.run(500);
    assertThat(rig.outcome(rig.b.send("late", OPEN))).isEqualTo("unavailable");
    rig.b.tokens.refreshed.complete(Unit.UNIT);
    rig.world.await(epoch);
    assertThat(rig.outcome(rig.b.send("late", OPEN))).isEqualTo("t=2");
  }

  @Test
  void aRevocationIsConfirmedOnlyOnceWhatWasLetThroughHasCommitted() {
    CompletableFuture<TxResult> write = rig.a.send("early", OPEN);
    rig.a.link.calls.hold();
    rig.run(50);
    CompletableFuture<?> confirmed = rig.a.tokens.settled.get();
    rig.run(200);
    assertThat(confirmed).isNotDone();
    rig.a.link.calls.release();
    rig.world.await(confirmed);
    assertThat(rig.logged(BuiltIns.TX_KEY)).contains("early");
    assertThat(rig.outcome(write)).isEqualTo("t=2");
  }
}
