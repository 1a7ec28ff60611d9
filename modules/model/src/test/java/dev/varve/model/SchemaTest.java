package dev.varve.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class SchemaTest {
  private static final Keyword OLD = Keyword.of("claim/state");
  private static final Keyword NEW = Keyword.of("claim/status");
  private static final Schema SCHEMA =
      Schema.BUILT_IN.with(
          List.of(
              new Datom(128, BuiltIns.IDENT, OLD, 2, true),
              new Datom(128, BuiltIns.VALUE_TYPE, BuiltIns.typeId(ValueType.STRING), 2, true),
              new Datom(128, BuiltIns.CARDINALITY, BuiltIns.CARDINALITY_MANY, 2, true),
              new Datom(128, BuiltIns.IDENT, NEW, 5, true),
              new Datom(128, BuiltIns.IDENT, OLD, 5, false),
              new Datom(128, BuiltIns.CARDINALITY, BuiltIns.CARDINALITY_MANY, 9, false),
              new Datom(128, BuiltIns.CARDINALITY, BuiltIns.CARDINALITY_ONE, 9, true)));

  @Test
  void isReadAsOfT() {
    assertThat(SCHEMA.asOf(1).attribute(128)).isNull();
    assertThat(SCHEMA.asOf(4).attributeOf(128).ident()).isEqualTo(OLD);
    assertThat(SCHEMA.asOf(8).attributeOf(128).many()).isTrue();
    assertThat(SCHEMA.attributeOf(128).many()).isFalse();
    assertThat(SCHEMA.attributeOf(128).everMany()).isTrue();
  }

  @Test
  void renamingLeavesAnAlias() {
    assertThat(SCHEMA.attribute(OLD))
        .isEqualTo(SCHEMA.attribute(NEW))
        .extracting(Attribute::ident)
        .isEqualTo(NEW);
    assertThat(SCHEMA.entity(OLD)).isEqualTo(128);
    assertThat(SCHEMA.asOf(4).entity(NEW)).isEqualTo(Ids.NONE);
  }

  @Test
  void aChangeToAnEarlierVersionLeavesOutWhatCameLater() {
    Keyword other = Keyword.of("claim/stage");
    Schema branch =
        SCHEMA
            .asOf(4)
            .with(
                List.of(
                    new Datom(128, BuiltIns.IDENT, OLD, 12, false),
                    new Datom(128, BuiltIns.IDENT, other, 12, true)));
    assertThat(branch.attributeOf(128).ident()).isEqualTo(other);
    assertThat(branch.attributeOf(128).many()).isTrue();
    assertThat(branch.entity(NEW)).isEqualTo(Ids.NONE);
    assertThat(branch.asOf(11).t()).isEqualTo(2);
    assertThat(SCHEMA.entity(other)).isEqualTo(Ids.NONE);
  }

  @Test
  void everyAttributeAllowedCanBeAddedAloneInLittleMemory() {
    int count = 32_768;
    Schema schema = Schema.BUILT_IN;
    for (int t = 1; t <= count; t++) {
      schema =
          schema.with(
              List.of(
                  new Datom(127 + t, BuiltIns.IDENT, name(t), t, true),
                  new Datom(127 + t, BuiltIns.VALUE_TYPE, BuiltIns.typeId(ValueType.LONG), t, true),
                  new Datom(127 + t, BuiltIns.CARDINALITY, BuiltIns.CARDINALITY_ONE, t, true)));
    }
    assertThat(schema.heapBytes()).isLessThan(16 << 20);
    for (int t = 1; t <= count; t += 997) {
      assertThat(schema.asOf(t).attributes()).hasSize(Schema.BUILT_IN.attributes().size() + t);
      assertThat(schema.asOf(t).attribute(name(t))).isEqualTo(schema.attributeOf(127 + t));
      assertThat(schema.asOf(t - 1).attribute(name(t))).isNull();
    }
  }

  /** One schema takes a transaction at a time, one takes all in a run's order, and they share. */
  @Test
  void identsAgreeWithTheirHistoryHoweverItIsFolded() {
    Random random = new Random(1);
    int count = 100_000;
    List<Datom> history = new ArrayList<>();
    Map<Long, Keyword> names = new HashMap<>();
    Map<Long, Map<Long, Keyword>> past = new TreeMap<>();
    Schema stepwise = Schema.BUILT_IN;
    for (long t = 2; t <= 2L * count; t += 2) {
      long e = 128L + random.nextInt(count);
      List<Datom> change = new ArrayList<>();
      Keyword old = names.remove(e);
      if (old != null) {
        change.add(new Datom(e, BuiltIns.IDENT, old, t, false));
      }
      if (old == null || random.nextBoolean()) {
        names.put(e, name(t));
        change.add(new Datom(e, BuiltIns.IDENT, name(t), t, true));
      }
      history.addAll(change);
      stepwise = stepwise.with(change);
      if (t % 50_000 == 0) {
        past.put(t, Map.copyOf(names));
      }
    }
    history.sort(Index.EAVT.historyOrder());
    Schema half = Schema.BUILT_IN.with(history.stream().filter(d -> d.t() <= count).toList());
    Schema shared = stepwise.sharing(half);
    assertThat(shared).isNotSameAs(stepwise);
    for (Schema schema : List.of(stepwise, half.with(history), shared)) {
      assertThat(schema.heapBytes()).isLessThan(45L * history.size());
      assertThat(schema.size()).isEqualTo(stepwise.size());
      past.forEach((t, expected) -> {
        Schema then = schema.asOf(t + 1);
        assertThat(then.t()).isEqualTo(t);
        for (long e = 128; e < 128L + count; e += 7) {
          assertThat(then.ident(e)).isEqualTo(expected.get(e));
        }
        for (int i = 0; i < history.size(); i += 7) {
          Datom fact = history.get(i);
          if (fact.added()) {
            assertThat(then.entity((Keyword) fact.v()))
                .isEqualTo(fact.t() <= t ? fact.e() : Ids.NONE);
          }
        }
      });
    }
  }

  private static Keyword name(long number) {
    return new Keyword("größe/n" + number);
  }
}
