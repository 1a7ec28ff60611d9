package dev.varve.server.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import java.io.ByteArrayOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TypedJsonTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          [12.50M 1E+3M 0.5 7 7N nil] | [{"#bigdec":"12.50"},{"#bigdec":"1E+3"},0.5,7,{"#bigint":"7"},null]
          [:a/b a/b "a/b" #uri "a/b"] | [{"#keyword":"a/b"},{"#symbol":"a/b"},"a/b",{"#uri":"a/b"}]
          [#inst "2024-03-01T09:30:00Z" #date "2024-03-01"] | [{"#instant":"2024-03-01T09:30:00.000Z"},{"#date":"2024-03-01"}]
          [#uuid "00000000-0000-0000-0000-000000000007"] | [{"#uuid":"00000000-0000-0000-0000-000000000007"}]
          {"a" #bytes "AP8="} | {"a":{"#bytes":"AP8="}}
          {"#bigdec" {"#map" nil}} | {"#map":["#bigdec",{"#map":["#map",null]}]}
          {"#bigdec" "1" "b" 2} | {"#bigdec":"1","b":2}
          """)
  void holdsWhatEdnDoes(String edn, String json) {
    Object value = Format.EDN.read(edn.getBytes(UTF_8)).getFirst();
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    Format.TYPED_JSON.write(value, out);
    assertThat(out.toString(UTF_8)).isEqualTo(json + "\n");
    assertThat(Format.TYPED_JSON.read(out.toByteArray())).containsExactly(value);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"#money\": \"1\"}",
        "{\"#date\": \"2024-3-1\"}",
        "{\"#uuid\": null}",
        "{\"#map\": [1, 2]}",
        "{\"#bigdec\": 0.1}",
        "1e999"
      })
  void aBadValueIsInvalid(String json) {
    assertThatThrownBy(() -> Format.TYPED_JSON.read(json.getBytes(UTF_8)))
        .hasMessageContaining("line 1")
        .isInstanceOfSatisfying(
            VarveException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.INVALID));
  }

  @Test
  void itIsUsedOnlyWhenItIsPreferred() {
    String typed = Format.TYPED_JSON.mediaType();
    assertThat(Format.named(typed + ", application/json")).isEqualTo(Format.TYPED_JSON);
    assertThat(Format.named(typed + ";q=0.5, application/json")).isEqualTo(Format.JSON);
    assertThat(Format.named("application/edn, " + typed)).isEqualTo(Format.EDN);
    assertThat(Format.named("*/*")).isEqualTo(Format.JSON);
  }
}
