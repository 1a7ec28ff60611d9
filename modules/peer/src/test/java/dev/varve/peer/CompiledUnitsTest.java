package dev.varve.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The stages of a pull stay too long for the JIT compiler to copy them into their callers. */
class CompiledUnitsTest {
  /** HotSpot's default {@code FreqInlineSize}. */
  private static final int MOST_INLINED_BYTES = 325;

  @ParameterizedTest
  @CsvSource({
    "peer/PeerDatabase, pullInTime",
    "peer/relayed/RelayedDb, start",
    "peer/relayed/PeerCache, join",
    "db/pull/Walker, row",
    "db/pull/Walker, nested"
  })
  void isCompiledOnce(String type, String method) throws IOException {
    try (InputStream in = getClass().getResourceAsStream("/dev/varve/" + type + ".class")) {
      assertThat(ClassFile.of().parse(in.readAllBytes()).methods())
          .filteredOn(each -> each.methodName().equalsString(method))
          .singleElement()
          .matches(each ->
              each.findAttribute(Attributes.code()).orElseThrow().codeLength()
                  > MOST_INLINED_BYTES);
    }
  }
}
