package dev.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.varve.api.Basis;
import dev.varve.api.Bookmark;
import dev.varve.api.Connection;
import dev.varve.api.Sender;
import dev.varve.model.ErrorCode;
import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** An identity that a peer does not know may come from a recovery that it has missed. */
class UnknownIdentityTest {
  private static final UUID OTHER = new UUID(7, 7);

  @Test
  void itIsInvalidOnlyOnAPeerThatReachesTheLog() {
    Stage.play(
        1,
        stage -> {
          Connection peer = stage.rig.client("p1").peer();
          assertThat(answers(peer)).containsOnly(ErrorCode.INVALID);
          stage.network.isolate("p1");
          assertThat(answers(peer)).containsOnly(ErrorCode.UNAVAILABLE);
        });
  }

  private static List<ErrorCode> answers(Connection peer) {
    Bookmark bookmark = new Bookmark(OTHER, 1);
    Sender sender = new Sender(null, null, OTHER, Duration.ZERO);
    return Stream.<ThrowingCallable>of(
            () -> peer.transactFor(sender, TxRequest.of(List.of()), Duration.ofSeconds(5)),
            () -> peer.transact(List.of(List.of("db/unchangedSince", 1L, bookmark))),
            () -> peer.db(Basis.NEWEST.of(OTHER)),
            () -> peer.db(Basis.NEWEST.atLeast(bookmark)),
            () -> peer.log(OTHER, 1, 1),
            () -> peer.subscribe(bookmark, _ -> {}))
        .map(call -> catchThrowableOfType(VarveException.class, call).code())
        .toList();
  }
}
