package dev.varve.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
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
}
