package dev.varve.tx.protocol;

import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.TxRequest;
import dev.varve.model.Unordered;
import dev.varve.model.codec.Codec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Says which of a request's lists are {@link Unordered}, by a bit for each in the order in which
 * they begin. It stands in front of a request that has any, outside its digest, since earlier
 * releases saved a set under the digest of its list.
 *
 * <pre>
 * body = emptyRequestWithAKey bits:bytes request
 * </pre>
 */
final class SetMarks {
  private static final byte[] START =
      Codec.of(TxRequest.class).encode(TxRequest.of(List.of()).withKey("sets"));

  private final BitSet sets;
  private int lists;

  private SetMarks(BitSet sets) {
    this.sets = sets;
  }

  /** Returns the body of a request, given its data and its encoding. */
  static byte[] prepend(List<?> data, byte[] request) {
    SetMarks marks = new SetMarks(new BitSet());
    marks.find(data);
    return new ByteWriter()
        .writeRaw(START)
        .writeBytes(marks.sets.toByteArray())
        .writeRaw(request)
        .toArray();
  }

  /** Returns how many bytes the marks take, which is 0 if a body has none. */
  static int length(byte[] body) {
    if (body.length <= START.length
        || !Arrays.equals(body, 0, START.length, START, 0, START.length)) {
      return 0;
    }
    ByteReader in = new ByteReader(body, START.length, body.length);
    in.skip(in.readLength());
    return in.position();
  }

  /** Gives a request back the sets that its body marks. */
  static TxRequest restore(byte[] body, TxRequest request) {
    byte[] bits = new ByteReader(body, START.length, body.length).readBytes();
    return TxRequest.of(new SetMarks(BitSet.valueOf(bits)).marked(request.data()))
        .withUser(request.user())
        .withReason(request.reason());
  }

  private void find(@Nullable Object data) {
    if (data instanceof Map<?, ?> map) {
      map.values().forEach(this::find);
    } else if (data instanceof List<?> list) {
      sets.set(lists++, list instanceof Unordered);
      list.forEach(this::find);
    }
  }

  private List<?> marked(List<?> list) {
    boolean isSet = sets.get(lists++);
    List<@Nullable Object> copy = new ArrayList<>(list.size());
    list.forEach(item -> copy.add(within(item)));
    return isSet ? new Unordered(copy) : Collections.<@Nullable Object>unmodifiableList(copy);
  }

  private @Nullable Object within(@Nullable Object data) {
    if (data instanceof Map<?, ?> map) {
      Map<@Nullable Object, @Nullable Object> copy = new LinkedHashMap<>();
      map.forEach((key, value) -> copy.put(key, within(value)));
      return copy;
    }
    return data instanceof List<?> list ? marked(list) : data;
  }
}
