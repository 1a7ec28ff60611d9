package dev.varve.transactor;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Sender;
import dev.varve.model.ErrorCode;
import dev.varve.model.TxRequest;
import dev.varve.model.TxResult;
import dev.varve.model.VarveException;
import dev.varve.model.text.Edn;
import dev.varve.runtime.AccessVersion;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimHost;
import dev.varve.simhost.SimNetwork;
import dev.varve.tx.protocol.EncodedRequest;
import dev.varve.tx.protocol.TxProtocol;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A request comes once, with all its rights, and its answer can be believed. */
class OneOfferTest {
  private static final String INDEX = "[:db/add :claim/count :db/index true]";
  private static final Duration LIMIT = Duration.ofMinutes(1);

  private Rig rig = new Rig();
  private Rig.Client client = connect();

  @Test
  void aChainFollowsAnAdminsChangeOfTheSchema() {
    CompletableFuture<TxResult> first = client.send(Rig.sender(Rig.ADMIN, 0L), "0", INDEX, LIMIT);
    assertThat(List.of(first, client.send("1", after("0"))))
        .map(rig::outcome)
        .containsExactly("t=3", "t=4");
  }

  @Test
  void forbiddenBindsACopyThatHasAnAdminsToken() {
    assertThat(send(Rig.sender(null, 0L), "k", INDEX)).isEqualTo("forbidden");
    assertThat(send(Rig.sender(Rig.ADMIN, 0L), "k", INDEX)).isEqualTo("forbidden");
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
    rig = new Rig(1, false, TransactorConfig.defaults().withMemory(30_000, 100 << 20));
    rig.a.link.calls.hold();
    rig.a.send("filler", large);
    rig.failOver();
    rig.b.commit("k", large);

    CompletableFuture<TxResult> resend = rig.a.send("k", large);
    rig.run(100);
    rig.a.link.calls.release();
    assertThat(rig.outcome(resend)).isEqualTo("unknown-outcome");
  }

  @Test
  void aChainWaitsForAFirstThatIsHeldUpOnItsWay() {
    int[] offers = {0};
    SimNetwork.Trap held = rig.world.network().hold(offers().and(_ -> ++offers[0] == 1));
    List<CompletableFuture<TxResult>> chain = chain(50, "");
    rig.run(10_000);
    held.close();
    assertSavedInOrder(chain);
    assertThat(offers[0]).isLessThanOrEqualTo(100);
  }

  @Test
  void aChainWhoseFirstIsGivenUpIsNotRefusedForGood() {
    int[] offers = {0};
    rig.world.network().drop(offers().and(_ -> ++offers[0] == 1));
    client.send(Sender.SELF, "0", "", Duration.ofSeconds(1));
    assertThat(send(Rig.sender(null, 0L), "1", after("0"))).isEqualTo("unavailable");
    client.send("0", "");
    assertThat(send(Rig.sender(null, 0L), "1", after("0"))).isEqualTo("t=4");
  }

  @Test
  void aFollowerSentBetweenItsFirstsTimeoutAndResendIsNotRefusedForGood() {
    SimNetwork.Trap cut = rig.world.network().drop(offers());
    String timedOut = rig.outcome(client.send(Sender.SELF, "0", "", Duration.ofSeconds(1)));
    cut.close();
    CompletableFuture<TxResult> follower =
        client.send(Rig.sender(null, 0L), "1", after("0"), LIMIT);
    rig.run(1000);
    String resent = send(Sender.SELF, "0", "");
    if (!timedOut.equals("unknown-outcome") || !resent.equals("t=3")) {
      throw new IllegalStateException("the first got " + timedOut + ", and then " + resent);
    }
    assertThat(rig.outcome(follower)).isIn("t=4", "unavailable", "unknown-outcome");
  }

  @Test
  void aFirstThatWasGivenUpHoldsItsChainUntilItIsSavedOrRefused() {
    SimNetwork.Trap cut = rig.world.network().drop(offers());
    client.send(Sender.SELF, "good", "", Duration.ofSeconds(1));
    client.send(Sender.SELF, "bad", after("never"), Duration.ofSeconds(1));
    rig.run(120_000);
    cut.close();
    Sender http = Rig.sender(null, 0L);
    assertThat(send(Rig.sender(null, -1L), "good", "")).isEqualTo("refused-before");
    assertThat(send(http, "1", after("good"))).isEqualTo("unavailable");
    assertThat(send(http, "2", after("1"))).isEqualTo("unavailable");
    assertThat(send(http, "3", after("bad"))).isEqualTo("unavailable");

    rig.world.await(rig.new Client(rig.world.host("far", Role.PEER)).send("good", ""));
    assertThat(send(http, "1", after("good"))).isEqualTo("t=4");
    assertThat(send(http, "2", after("1"))).isEqualTo("t=5");
    assertThat(send(http, "bad", after("never"))).isEqualTo("lookup");
    assertThat(send(http, "3", after("bad"))).isEqualTo("lookup");
  }

  @Test
  void aFirstWhosePeerHasDiedHoldsItsChainUntilItIsSentAgainAndNoLonger() {
    leaveWithTheWriter("0");
    assertThat(send(Rig.sender(null, 0L), "1", after("0"))).isIn("unavailable", "unknown-outcome");
    assertThat(send(Sender.SELF, "0", "")).isEqualTo("t=3");
    assertThat(send(Rig.sender(null, 0L), "1", after("0"))).isEqualTo("t=4");
  }

  @Test
  void linksThatNameEachOtherAreRefused() {
    List<CompletableFuture<TxResult>> ring =
        IntStream.range(0, 3)
            .mapToObj(i ->
                rig.new Client(rig.world.host("far-" + i, Role.PEER))
                    .send("" + i, after("" + (i + 1) % 3)))
            .toList();
    assertThat(ring).map(rig::outcome).containsOnly("lookup");
  }

  @Test
  void soAreTheyAfterOneWasGivenUp() {
    assertThat(ringAfterOutage(2, 1)).containsOnly("lookup");
  }

  @Test
  void soAreTheyAfterAllWereGivenUp() {
    assertThat(ringAfterOutage(5, 5)).containsOnly("lookup");
  }

  @Test
  void soIsALongRing() {
    assertThat(ringAfterOutage(700, 700)).containsOnly("lookup");
  }

  @Test
  void soIsARingWhoseLinksNameManyOthers() {
    chain(100, "").forEach(rig.world::await);
    String others = IntStream.range(0, 100).mapToObj(i -> after("" + i)).collect(joining());
    rig.outcome(client.send(Sender.SELF, "a", others + after("b"), Duration.ZERO));
    rig.outcome(client.send(Sender.SELF, "b", others + after("a"), Duration.ZERO));
    assertThat(send(Sender.SELF, "a", others + after("b"))).isEqualTo("lookup");
    assertThat(send(Sender.SELF, "b", others + after("a"))).isEqualTo("lookup");
  }

  @Test
  void soIsARingThatHasWaitedAtTheWriterForAnotherKey() {
    leaveWithTheWriter("first");
    String a = after("first") + after("b");
    assertThat(send(Sender.SELF, "a", a)).isIn("unavailable", "unknown-outcome");
    sendThrough("second", "b", after("a"));
    assertThat(send(Sender.SELF, "first", "")).isEqualTo("t=3");
    assertThat(send(Sender.SELF, "a", a)).isEqualTo("lookup");
    assertThat(sendThrough("third", "b", after("a"))).isEqualTo("lookup");
  }

  @Test
  void anInquiryDoesNotMakeTheWriterForgetAKey() {
    leaveWithTheWriter("0");
    assertThat(send(Rig.sender(null, -1L), "0", "")).isEqualTo("refused-before");
    assertThat(send(Sender.SELF, "1", after("0"))).isIn("unavailable", "unknown-outcome");
  }

  @Test
  void norDoesAFailover() {
    leaveWithTheWriter("0");
    rig.a.host.kill();
    rig.failOver();
    assertThat(send(Sender.SELF, "1", after("0"))).isIn("unavailable", "unknown-outcome");
    assertThat(send(Sender.SELF, "0", "")).isEqualTo("t=3");
    assertThat(send(Sender.SELF, "1", after("0"))).isEqualTo("t=4");
  }

  @Test
  void aKeyThatWasSettledJustBeforeAFailoverHoldsNobodyUp() {
    leaveWithTheWriter("0");
    rig.world.network().hold(SimNetwork.replies(TxProtocol.RETURNED.name()));
    assertThat(send(Sender.SELF, "0", after("none"))).isEqualTo("lookup");
    rig.a.host.kill();
    rig.failOver();
    assertThat(sendThrough("second", "1", after("0"))).isEqualTo("lookup");
  }

  @Test
  @ExpectedToFail(
      "W177: a writer that no standby outlives takes the keys that it sent back with it")
  void norDoesTheLossOfEveryTransactor() {
    leaveWithTheWriter("0");
    rig.a.host.kill();
    rig.b.host.kill();
    rig.log.expireLease();
    rig.restart("a").awaitWriting();
    assertThat(send(Sender.SELF, "1", after("0"))).isNotEqualTo("lookup");
  }

  @Test
  @ExpectedToFail("W177: a peer that has just started does not know the keys that were given up")
  void aFirstThatWasGivenUpHoldsItsChainOnANewPeer() {
    rig.outcome(client.send(Sender.SELF, "0", "", Duration.ZERO));
    assertThat(sendThrough("restarted", "1", after("0"))).isNotEqualTo("lookup");
  }

  /** Has the writer hand a key back to a peer that dies. */
  private void leaveWithTheWriter(String key) {
    rig.world
        .network()
        .hold(SimNetwork.replies(TxProtocol.SEND.name()).and(reply -> reply.to().equals("far")));
    rig.world
        .network()
        .hold(SimNetwork.replies(TxProtocol.TICKET.name()).and(reply -> reply.to().equals("far")));
    SimHost far = rig.world.host("far", Role.PEER);
    rig.new Client(far).send(Sender.SELF, key, "", Duration.ofSeconds(5));
    rig.run(1000);
    far.kill();
    rig.run(60_000);
  }

  private String sendThrough(String peer, String key, String operations) {
    Rig.Client other = rig.new Client(rig.world.host(peer, Role.PEER));
    return rig.outcome(other.send(Sender.SELF, key, operations, LIMIT));
  }

  private List<String> ringAfterOutage(int links, int givenUp) {
    for (int i = 0; i < givenUp; i++) {
      assertThat(
              rig.outcome(
                  client.send(Sender.SELF, "" + i, after("" + (i + 1) % links), Duration.ZERO)))
          .isEqualTo("unavailable");
    }
    return IntStream.range(0, links)
        .map(i -> links - 1 - i)
        .mapToObj(i -> send(Rig.sender(null, 0L), "" + i, after("" + (i + 1) % links)))
        .toList();
  }

  @Test
  void aChainThroughTwoPeersWaitsAsLongAsTheFirstsCallerDoes() {
    SimNetwork.Trap cut =
        rig.world.network().hold(message -> message.reply() && message.to().equals("far"));
    CompletableFuture<TxResult> first =
        rig.new Client(rig.world.host("far", Role.PEER)).send("0", "");
    rig.run(5000);
    CompletableFuture<TxResult> second = client.send("1", after("0"));
    rig.run(1000);
    cut.close();
    assertSavedInOrder(List.of(first, second));
  }

  @Test
  void aCopyOfASavedKeyThatWasHandedBackHoldsUpNoChain() {
    rig.world.await(client.send("0", ""));
    rig.world.network().hold(message -> message.reply() && message.to().equals("far"));
    rig.new Client(rig.world.host("far", Role.PEER)).send("0", "");
    rig.run(100);
    assertThat(send(Sender.SELF, "1", after("0"))).isEqualTo("t=4");
  }

  @Test
  void aChainOutlastsASuccessorThatShedsPartOfIt() {
    rig = new Rig(1, false, TransactorConfig.defaults().withMemory(100_000, 100 << 20));
    client = connect();
    rig.a.host.pause();
    List<CompletableFuture<TxResult>> chain =
        chain(40, "{:claim/text \"" + "x".repeat(20_000) + "\"}");
    rig.failOver();
    assertSavedInOrder(chain);
  }

  @Test
  void aChainIsRefusedWithItsFirstInOneMoreRound() {
    int[] offers = {0};
    rig.world.network().drop(offers().and(_ -> ++offers[0] < 0));
    assertThat(chain(50, after("never"))).map(rig::outcome).containsOnly("lookup");
    assertThat(offers[0]).isLessThan(100);
  }

  @Test
  void aChainIsNotRefusedForARefusalThatItsCallerNeverHeard() {
    int[] replies = {0};
    rig.world
        .network()
        .drop(SimNetwork.replies(TxProtocol.SEND.name()).and(_ -> ++replies[0] == 1));
    client.send(Sender.SELF, "0", after("later"), Duration.ofSeconds(1));
    rig.run(100);
    assertThat(send(Sender.SELF, "1", after("0"))).isEqualTo("unavailable");
  }

  @Test
  void theFirstDateWaitsUntilEveryNodeCanReadIt() {
    String date = "{:db/ident :claim/day :db/valueType :date :db/cardinality :one}";
    rig.b
        .host
        .network()
        .serve(
            AccessVersion.TELL,
            (_, _) -> {
              throw new VarveException(ErrorCode.UNAVAILABLE, "b is not serving access.version");
            });
    assertThat(send(Sender.SELF, "k", date)).isEqualTo("invalid");
    rig.b.host.kill();
    rig.restart("b");
    assertThat(send(Sender.SELF, "k", date)).isEqualTo("t=3");
  }

  /** Such a peer says which transactions a restore has lost: here 2 to 9. */
  @Test
  void aRequestOfAPeerFromBeforeTheLastReleaseIsNeverRefusedForItsForm() {
    String call = Scripted.call(_ -> List.of()).replace("]", " %d]");
    rig.a.commit("saved", call.formatted(5));
    assertThat(doubted("saved", call.formatted(5), 0)).isEqualTo("t=3");
    assertThat(doubted("k", call.formatted(5), 0)).isEqualTo("lost-history");
    assertThat(doubted("k", call.formatted(10), 1)).isEqualTo("internal");
    assertThat(doubted("k", call.formatted(10), 0)).isEqualTo("t=4");
  }

  /** An amount from 128 up looks like the id of an ident, which the restore may have lost. */
  @Test
  void anAmountThroughSuchAPeerGetsItsSavedReplyOrSettlesNothing() {
    String call = Scripted.call(_ -> List.of()).replace("]", " %d]");
    int t = 2;
    for (int amount : List.of(128, 5000, 1_000_000)) {
      String operations = call.formatted(amount);
      rig.a.commit("saved" + amount, operations);
      assertThat(doubted("saved" + amount, operations, 0)).isEqualTo("t=" + (t + 1));
      assertThat(doubted("new" + amount, operations, 0)).isEqualTo("lost-history");
      assertThat(rig.outcome(rig.a.send("new" + amount, operations))).isEqualTo("t=" + (t + 2));
      assertThat(doubted("new" + amount, operations, 0)).isEqualTo("t=" + (t + 2));
      t += 2;
    }
  }

  private String doubted(String key, String operations, int strayBytes) {
    byte[] empty = EncodedRequest.of(TxRequest.of(List.of())).body();
    byte[] request = EncodedRequest.of(TxRequest.of(Edn.parseAll(operations))).body();
    ByteBuffer body = ByteBuffer.allocate(empty.length + 16 + request.length + strayBytes);
    body.put(empty).putLong(1).putLong(9).put(request);
    var submit = new TxProtocol.Submit(new EncodedRequest(key, body.array()), null);
    return rig.outcome(rig.a.send(rig.peer, submit, TxProtocol.Ticket.NONE, 0));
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

  private List<CompletableFuture<TxResult>> chain(int links, String operations) {
    return IntStream.range(0, links)
        .mapToObj(i -> client.send("" + i, operations + (i == 0 ? "" : after("" + (i - 1)))))
        .toList();
  }

  private void assertSavedInOrder(List<CompletableFuture<TxResult>> chain) {
    assertThat(chain)
        .map(rig::outcome)
        .containsExactlyElementsOf(
            IntStream.range(3, 3 + chain.size()).mapToObj(t -> "t=" + t).toList());
  }

  private static Predicate<SimNetwork.Message> offers() {
    return SimNetwork.requests(TxProtocol.SEND.name());
  }

  static String after(String key) {
    return "{:db/id [:db/txKey \"" + key + "\"]}";
  }
}
