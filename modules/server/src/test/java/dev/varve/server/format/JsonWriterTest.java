package dev.varve.server.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.model.VarveException;
import dev.varve.model.text.Edn;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

class JsonWriterTest {
  private static final int[] CODE_POINT_BOUNDS = {0x80, 0x800, 0xD800, 0x110000};

  @Test
  void escapesWhatJsonAndUtf8CannotHold() {
    assertThat(written(Arrays.asList("\"\\\n\u0001é😀\ud800", null, List.of(), Map.of(), -1L)))
        .isEqualTo("[\"\\\"\\\\\\n\\u0001é😀\\uD800\",null,[],{},-1]\n");
  }

  @Test
  void aMapIsRefusedUnlessEachKeyHasANameOfItsOwn() {
    for (String map : List.of("{1 :a \"1\" :b}", "{:a 1 \"a\" 2}", "{1 2 1N 3}")) {
      assertThatThrownBy(() -> written(Edn.parseAll(map)))
          .isInstanceOf(VarveException.class)
          .hasMessageContaining("ask for EDN");
    }
    assertThat(written(Edn.parseAll("{1 :a \"2\" :b}"))).isEqualTo("[{\"1\":\"a\",\"2\":\"b\"}]\n");
  }

  @Test
  void writesWhatJacksonDoesWhereverItsBufferEnds() {
    JsonMapper jackson = new JsonMapper();
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 500; i++) {
      Object data = List.of(tree(random, 4));
      assertThat(written(data)).isEqualTo(jackson.writeValueAsString(data) + "\n");
    }
  }

  private static Object tree(SplittableRandom random, int depth) {
    int size = random.nextInt(8);
    return switch (random.nextInt(depth == 0 ? 2 : 6)) {
      case 0 -> text(random, random.nextInt(20) == 0 ? 9000 : 30);
      case 1 -> random.nextLong() >> random.nextInt(64);
      case 2, 3 -> {
        List<Object> items = new ArrayList<>();
        while (items.size() < size) {
          items.add(tree(random, depth - 1));
        }
        yield items;
      }
      default -> {
        Map<String, Object> map = new LinkedHashMap<>();
        while (map.size() < size) {
          map.put(text(random, random.nextBoolean() ? 2 : 130), tree(random, depth - 1));
        }
        yield map;
      }
    };
  }

  private static String text(SplittableRandom random, int longest) {
    StringBuilder text = new StringBuilder();
    random
        .ints(random.nextInt(longest), 0, CODE_POINT_BOUNDS[random.nextInt(4)])
        .filter(c -> Character.getType(c) != Character.SURROGATE)
        .forEach(text::appendCodePoint);
    return text.toString();
  }

  private static String written(Object data) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    Format.JSON.write(data, out);
    return out.toString(StandardCharsets.UTF_8);
  }
}
