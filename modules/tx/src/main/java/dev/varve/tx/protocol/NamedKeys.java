package dev.varve.tx.protocol;

import dev.varve.model.Keyword;
import dev.varve.model.TxRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds lookup refs on transactions' keys without the schema, which may itself be in flight. */
public final class NamedKeys {
  private static final List<Object> KEY_NAMES =
      Arrays.asList("db/txKey", ":db/txKey", new Keyword("db/txKey"));

  private NamedKeys() {}

  /** Lists those besides its own that a request names. It must be one that can be encoded. */
  public static List<String> in(TxRequest request) {
    List<String> keys = new ArrayList<>(0);
    find(request.data(), keys);
    keys.removeIf(key -> key.equals(request.key()));
    return keys;
  }

  private static void find(@Nullable Object data, List<String> keys) {
    if (data instanceof Map<?, ?> map) {
      map.values().forEach(value -> find(value, keys));
    } else if (data instanceof List<?> list
        && list.size() == 2
        && list.get(1) instanceof String key
        && KEY_NAMES.contains(list.get(0))) {
      keys.add(key);
    } else if (data instanceof Collection<?> items) {
      items.forEach(item -> find(item, keys));
    }
  }
}
