package dev.varve.query.rows;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.Symbol;
import org.junit.jupiter.api.Test;

class RowCodecTest {
  @Test
  void aSymbolThatCannotBeStoredComesBackFromAScratchFile() {
    Symbol mark = new Symbol("\ud800136 $");
    ByteWriter out = new ByteWriter();

    RowCodec.writeValue(out, mark);

    assertThat(RowCodec.readValue(new ByteReader(out.toArray()))).isEqualTo(mark);
  }
}
