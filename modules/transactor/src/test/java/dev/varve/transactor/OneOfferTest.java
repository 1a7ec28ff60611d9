package dev.varve.transactor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.varve.api.Sender;
import dev.varve.model.ConflictException;
import dev.varve.model.TxRequest;
import dev.varve.model.TxResult;
import dev.varve.model.text.Edn;
import dev.varve.runtime.Address;
import dev.varve.runtime.Rpc;
import dev.varve.simhost.SimNetwork;
import dev.varve.tx.protocol.TxProtocol;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A request comes once, with all its rights, and its answer can be believed. */
class OneOfferTest {
  private static final String INDEX = "[:db/add :claim/count :db/index true]";
  private static final String MISSING = "[:db/retractEntity [:claim/number \"none\"]]";
  private static final Duration LIMIT = Duration.ofMinutes(1);

  private Rig rig = new Rig();
  private Rig.Client client = connect();

  @Test
  void forbiddenBindsACopyThatHasAnAdminsToken() {
    assertThat(send(Rig.sender(null, 0L), "k", INDEX)).isEqualTo("forbidden");
    assertThat(send(Rig.sender(Rig.ADMIN, 0L), "k", INDEX)).isEqualTo("refused-before");
    assertThat(send(Rig.sender(Rig.ADMIN, 1L), "k", INDEX)).isEqualTo("t=3");
  }

  @Test
  void anExpiredTokenRefusesNoSavedKeyAndSettlesNoOther() {
    Sender admin = Rig.sender(Rig.ADMIN, 0L);
    String other = INDEX.replace("count", "text");
    assertThat(send(admin, "saved", INDEX)).isEqualTo("t=3");
    rig.a.tokens.expiredFor = Duration.ofSeconds(2);
    assertThat(send(admin, "saved", INDEX)).isEqualTo("t=3");
    assertThat(send(admin, "new", other)).isEqualTo("unauthorized");
    rig.a.tokens.expiredFor = Duration.ZERO;
    assertThat(send(admin, "new", other)).isEqualTo("t=4");
  }

  @Test
  void aCallThatBeganBeforeItsTokenExpiredOutlastsAFailover() {
    rig.a.host.kill();
    CompletableFuture<TxResult> call = client.send(Rig.sender(Rig.ADMIN, 0L), "k", INDEX, LIMIT);
    rig.run(5000);
    rig.b.tokens.expiredFor = Duration.ofSeconds(2);
    rig.failOver();
    assertThat(rig.outcome(call)).isEqualTo("t=3");
  }

  @Test
  void aReplacedWriterDoesNotCallItsSuccessorsKeyUnsaved() {
    String large = "{:claim/text \"" + "x".repeat(20_000) + "\"}";
    rig = new Rig(1, false, Rig.withMemory(30_000, 100 << 20));
    rig.a.link.calls.hold();
    rig.a.send("filler", large);
    rig.failOver();
    rig.b.commit("k", large);

    CompletableFuture<TxResult> resend = rig.a.send("k", large);
    rig.run(100);
    rig.a.link.calls.release();
    assertThat(rig.outcome(resend)).isEqualTo("unknown-outcome");
  }

  /** The peer asks again by itself, and the caller is told which attempt brings a verdict. */
  @Test
  void aRefusalWhoseReplyIsLostEndsAsRefusedBefore() {
    loseNextReply();
    ConflictException told =
        catchThrowableOfType(
            ConflictException.class,
            () -> rig.world.await(client.send(Rig.sender(null, 3L), "k", MISSING, LIMIT)));
    assertThat(told.detail().reason()).isEqualTo(ConflictException.Reason.REFUSED_BEFORE);
    assertThat(told.detail().actual()).isEqualTo(3L);
    assertThat(told).hasMessageContaining("saved nothing").hasMessageEndingWith("attempt above 3");
    assertThat(send(Rig.sender(null, 4L), "k", MISSING)).isEqualTo("lookup");
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "k")
  void aJavaCallWhoseReplyIsLostHearsItsOwnFault(String key) {
    loseNextReply();
    assertThat(send(Sender.SELF, key, MISSING)).isEqualTo("lookup");
  }

  /** Peers of 0.6.0 list earlier writes, and its importers have a call of their own. */
  @Test
  void theCallsOfTheReleaseBeforeAreServed() {
    TxProtocol.Ticket ticket = rig.world.await(rig.a.ask(TxProtocol.TICKET));
    var submit = new TxProtocol.Submit(TxRequest.of(Edn.parseAll(MISSING)).withKey("k"), null);
    var offer = new TxProtocol.Offer(submit, ticket, 0);
    var forwarded = new TxProtocol.Forwarded(new TxProtocol.Relayed(offer, 7, null), 0, null);
    var call = new TxProtocol.Call(1, 0, 0, List.of(new TxProtocol.Pending("earlier", 1, false)));
    assertThat(refusalOf(TxProtocol.FORWARDED, forwarded).reason().label()).isEqualTo("lookup");
    assertThat(
            refusalOf(TxProtocol.SEND, new TxProtocol.Sent(offer, null, 0L, null, null, call))
                .actual())
        .isEqualTo(7L);
  }

  private <Q> ConflictException.Detail refusalOf(Rpc<Q, TxProtocol.Answer> rpc, Q request) {
    Address writer = rig.cluster.node("a").address();
    return rig.world
        .await(rig.peer.network().call(writer, rpc, request, LIMIT))
        .refusal()
        .conflict();
  }

  private void loseNextReply() {
    int[] replies = {0};
    rig.world
        .network()
        .drop(SimNetwork.replies(TxProtocol.SEND.name()).and(_ -> ++replies[0] == 1));
  }

  private Rig.Client connect() {
    rig.world.network().delay(Duration.ofMillis(1), Duration.ofMillis(1));
    Rig.Client made = rig.new Client(rig.peer);
    rig.world.await(made.send("hello", ""));
    return made;
  }

  private String send(Sender sender, String key, String operations) {
    return rig.outcome(client.send(sender, key, operations, LIMIT));
  }
}
