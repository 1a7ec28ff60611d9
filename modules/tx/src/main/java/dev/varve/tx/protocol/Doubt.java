package dev.varve.tx.protocol;

import dev.varve.model.ErrorCode;
import dev.varve.model.Ids;
import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;
import dev.varve.model.codec.Codec;
import dev.varve.tx.GivenName;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a peer from before release 0.5.0 puts in front of a request that gives numbers to a function
 * of a restored database, and does not name that database.
 *
 * <pre>
 * body = emptyRequest forkT:8 parentEnd:8 request
 * </pre>
 */
final class Doubt {
  private static final byte[] EMPTY = Codec.of(TxRequest.class).encode(TxRequest.of(List.of()));
  private static final int BYTES = EMPTY.length + 2 * Long.BYTES;

  private Doubt() {}

  /** Returns where the request starts in a body. */
  static int length(byte[] body) {
    return body.length > BYTES && Arrays.equals(body, 0, EMPTY.length, EMPTY, 0, EMPTY.length)
        ? BYTES
        : 0;
  }

  /** Throws, with no verdict, if a function is given what may be a lost transaction or ident. */
  static void check(byte[] body, TxRequest request) {
    ByteBuffer doubt = ByteBuffer.wrap(body).position(EMPTY.length);
    long forkT = doubt.getLong();
    long parentEnd = doubt.getLong();
    for (long number :
        request.data().stream().filter(Doubt::isCall).flatMap(Doubt::numbers).toList()) {
      long t = Ids.isTransaction(number) ? Ids.t(number) : number;
      if ((t > forkT && t <= parentEnd)
          || (number >= Ids.FIRST_USER_MEMBER && Ids.family(number) == Ids.SCHEMA_FAMILY)) {
        throw new VarveException(
            ErrorCode.LOST_HISTORY,
            number
                + " may name something that a restore has lost: give this database's identity as db");
      }
    }
  }

  /** Every operation that was built into such a peer's release is in one of these namespaces. */
  private static boolean isCall(@Nullable Object operation) {
    return operation instanceof List<?> list
        && !list.isEmpty()
        && !GivenName.of(list.getFirst()).matches("db(\\.fn)?/.*");
  }

  private static Stream<Long> numbers(@Nullable Object data) {
    return switch (data) {
      case Number number -> Stream.of(number.longValue());
      case Collection<?> items -> items.stream().flatMap(Doubt::numbers);
      case Map<?, ?> map -> Stream.concat(numbers(map.keySet()), numbers(map.values()));
      case null, default -> Stream.empty();
    };
  }
}
