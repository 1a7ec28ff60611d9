package dev.varve.peer.relayed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.db.history.History;
import dev.varve.db.history.Key;
import dev.varve.feed.RelayProtocol.Found;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.peer.relayed.PeerCache.Held;
import dev.varve.runtime.Metrics;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** An entry has exactly its key's datoms up to the t that it says it covers. */
class PeerCacheTest {
  private static final Key CLAIM = Key.family(7);

  private final Metrics metrics = new Metrics();
  private final PeerCache cache = new PeerCache(16 << 20, metrics);

  @Test
  void noEntryMeansUnknown() {
    assertThat(cache.get(CLAIM).coversT()).isEqualTo(-1);
  }

  @Test
  void layersThatOverlapWhatIsHeldReplaceThatPart() {
    extend(found(-1, 10, 2, 5, 9));
    extend(found(5, 20, 9, 14));
    assertHolds(20, 2, 5, 9, 14);
  }

  @Test
  void wordThatNothingHasChangedExtendsOnlyAnEntryThatReachesIt() {
    extend(found(-1, 10, 2, 5));
    assertThat(cache.join(null, found(12, 30))).isNull();
    assertHolds(10, 2, 5);
    assertThat(cache.join(null, found(5, 30))).isNotNull();
    assertHolds(30, 2, 5);
  }

  @Test
  void layersThatLeaveAGapOrLieOutsideTheirStretchAreRefused() {
    extend(found(-1, 10, 2));
    for (Found wrong : List.of(found(11, 20, 14), found(10, 20, 9), found(10, 20, 21))) {
      assertThatThrownBy(() -> extend(wrong)).hasMessageContaining("do not follow");
    }
    assertHolds(10, 2);
  }

  @Test
  void aReplyThatWasOvertakenShortensNothing() {
    Held asked = cache.get(CLAIM);
    extend(found(-1, 20, 2, 14));
    assertThat(cache.join(asked, found(-1, 10, 2)).coversT()).isEqualTo(10);
    assertHolds(20, 2, 14);
  }

  @Test
  void whatComesOncePushesOutNothingThatCameAgain() {
    extend(found(-1, 10, 2));
    extend(found(2, 20));
    for (long family = 100; family < 100_000; family++) {
      var _ = cache.join(null, new Found(Key.family(family), -1, 20, new byte[0]));
    }
    assertHolds(20, 2);
    assertThat(metrics.values().get("peer_cache_bytes")).isLessThan(16 << 20);
  }

  private void extend(Found found) {
    var _ = cache.join(cache.get(CLAIM), found);
  }

  private void assertHolds(long coversT, long... times) {
    Held held = cache.get(CLAIM);
    assertThat(held.coversT()).isEqualTo(coversT);
    assertThat(held.history().changes(CLAIM.scan(), -1, Long.MAX_VALUE))
        .extracting(Datom::t)
        .isEqualTo(LongStream.of(times).boxed().toList());
  }

  private static Found found(long afterT, long coversT, long... times) {
    List<Datom> datoms =
        LongStream.of(times)
            .mapToObj(t -> new Datom(Ids.of(CLAIM.id(), 0), BuiltIns.DOC, "at " + t, t, true))
            .toList();
    return new Found(CLAIM, afterT, coversT, History.EMPTY.plus(datoms).pack());
  }
}
