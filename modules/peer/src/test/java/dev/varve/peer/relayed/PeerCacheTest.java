package dev.varve.peer.relayed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.DbConfig;
import dev.varve.db.TieredDb;
import dev.varve.db.history.History;
import dev.varve.db.history.Key;
import dev.varve.feed.RelayProtocol.Heard;
import dev.varve.feed.RelayProtocol.News;
import dev.varve.feed.RelayProtocol.Status;
import dev.varve.feed.RelayProtocol.Want;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.Position;
import dev.varve.model.ValueType;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimWorld;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How far an entry counts as complete, by the rules in {@link PeerCache}. */
class PeerCacheTest {
  private static final int NUMBER = Ids.FIRST_USER_MEMBER;
  private static final Key CLAIM = Key.family(7);
  private static final Key HOLDERS = Key.value(NUMBER, 5L);

  private final Host host = new SimWorld(1).host("peer", Role.PEER);
  private final PeerCache cache =
      new PeerCache(TieredDb.empty(host, DbConfig.defaults()), 1 << 20, host.metrics());

  @BeforeEach
  void defineAnIndexedAttribute() {
    hearSchema(
        1,
        new Datom(NUMBER, BuiltIns.IDENT, new Keyword("claim/number"), 1, true),
        new Datom(NUMBER, BuiltIns.VALUE_TYPE, BuiltIns.typeId(ValueType.LONG), 1, true),
        new Datom(NUMBER, BuiltIns.CARDINALITY, BuiltIns.CARDINALITY_ONE, 1, true),
        new Datom(NUMBER, BuiltIns.INDEX, true, 1, true));
  }

  @Test
  void anEntryCoversTheNewestTUntilTheNewsNamesIt() {
    fetch(CLAIM, 1);
    hear(4, HOLDERS);
    assertThat(cache.get(CLAIM).coversT()).isEqualTo(4);
    hear(6, CLAIM);
    hear(9);
    assertThat(cache.get(CLAIM).coversT()).isEqualTo(4);
  }

  @Test
  void aFetchThatLandsAfterNewsThatNamesItCoversOnlyItsOwnT() {
    cache.follow(CLAIM);
    hear(4, HOLDERS, CLAIM);
    hear(6);
    fetch(CLAIM, 3);
    hear(9);
    assertThat(cache.get(CLAIM).coversT()).isEqualTo(3);
  }

  @Test
  void aFetchThatLandsAfterNewsOfOtherKeysIsCurrent() {
    cache.follow(CLAIM);
    hear(3, CLAIM);
    hear(4, Key.family(8));
    hear(6);
    fetch(CLAIM, 3);
    hear(9);
    hear(11, CLAIM);
    assertThat(cache.get(CLAIM).coversT()).isEqualTo(9);
  }

  @Test
  void newsFromBeforeATopicWasAddedVouchesForNoLateFetch() {
    hear(4);
    fetch(CLAIM, 3);
    hear(9);
    assertThat(cache.get(CLAIM).coversT()).isEqualTo(3);
  }

  @Test
  void newsWithAGapVouchesForNoLateFetch() {
    cache.follow(CLAIM);
    hear(4);
    cache.apply(cache.heard(List.of()), new News(status(6), List.of(), null, new long[0]));
    hear(9);
    fetch(CLAIM, 3);
    assertThat(cache.get(CLAIM).coversT()).isEqualTo(3);
  }

  @Test
  void newsThatIsForgottenVouchesForNoLateFetch() {
    cache.follow(CLAIM);
    hear(4, CLAIM);
    LongStream.range(5, 5 + RecentNews.MOST_HASHES).forEach(this::hear);
    fetch(CLAIM, 3);
    assertThat(cache.get(CLAIM).coversT()).isEqualTo(3);
  }

  @Test
  void newsThatCannotListItsKeysLeavesNothingCurrent() {
    fetch(CLAIM, 1);
    cache.apply(cache.heard(List.of()), new News(status(4), List.of(), null, new long[0]));
    hear(9);
    assertThat(cache.get(CLAIM).coversT()).isEqualTo(1);
  }

  @Test
  void aPollThatWasSentBeforeATopicWasAddedNeitherVouchesForItNorCostsTheCache() {
    Heard early = cache.heard(List.of());
    fetch(HOLDERS, 1);
    cache.apply(early, new News(status(4), List.of(), new long[0], new long[0]));
    assertThat(cache.get(HOLDERS).coversT()).isEqualTo(1);
    hear(9);
    assertThat(cache.get(HOLDERS).coversT()).isEqualTo(9);
  }

  @Test
  void aValueThatArrivesWithTheDroppingOfItsIndexIsNotKeptCurrent() {
    hearSchema(2, new Datom(NUMBER, BuiltIns.INDEX, true, 2, false));
    fetch(HOLDERS, 2);
    // A relay that has just started misses a change, and an older one reports the next.
    hear(5);
    hear(8, HOLDERS);
    hearSchema(9, new Datom(NUMBER, BuiltIns.INDEX, true, 9, true));
    assertThat(cache.get(HOLDERS).coversT()).isLessThanOrEqualTo(2);
  }

  private void fetch(Key key, long coversT) {
    cache.heard(List.of(new Want(key, -1)));
    cache.put(key, History.EMPTY, coversT);
  }

  private void hear(long t, Key... changed) {
    long[] hashes = Arrays.stream(changed).mapToLong(Key::hash).toArray();
    cache.apply(cache.heard(List.of()), new News(status(t), List.of(), hashes, new long[0]));
  }

  private void hearSchema(long t, Datom... datoms) {
    cache.apply(
        cache.heard(List.of()), new News(status(t), List.of(datoms), new long[0], new long[0]));
  }

  private static Status status(long t) {
    return new Status(new Position(t, t, true), 10, 0, 0, null, true);
  }

  @Test
  void datesAreFoundAmongTheInstantsThatTheNewsBroughtWithoutAGap() {
    hearInstants(102, 1000, 2000);
    hearInstants(103, 2000, 3000);
    assertThat(LongStream.of(999, 1000, 2500, 9000).map(micros -> cache.tAt(micros, 103)))
        .containsExactly(-1L, 101L, 102L, 103L);
    assertThat(cache.tAt(9000, 102)).isEqualTo(102);

    hearInstants(105);
    assertThat(cache.tAt(9000, 105)).isEqualTo(-1);
    hearInstants(106, 6000);
    assertThat(cache.tAt(5000, 106)).isEqualTo(-1);
    assertThat(cache.tAt(6000, 106)).isEqualTo(106);
  }

  private void hearInstants(long t, long... micros) {
    cache.apply(cache.heard(List.of()), new News(status(t), List.of(), new long[0], micros));
  }
}
