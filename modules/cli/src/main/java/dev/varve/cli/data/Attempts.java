package dev.varve.cli.data;

import dev.varve.model.ConflictException;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.tx.protocol.TxProtocol;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Sends one transaction of {@code varve transact}. Whoever runs that again means a request that was
 * refused to be sent anew. But a refusal that came during this run may have been told to another
 * caller, as the end of every call before it. So it goes only past one that is older.
 */
final class Attempts {
  /** Each dates a refusal to within its own round trip, so a quicker one may tell more. */
  private static final int MOST_INQUIRIES = 20;

  private Attempts() {}

  /**
   * Returns the reply, or throws.
   *
   * @param runMicros gives how long the run has lasted
   * @param anew gives the attempt after the highest that was refused
   */
  static <R> R send(
      Function<Map<String, @Nullable Object>, R> call,
      Map<String, @Nullable Object> fields,
      LongSupplier runMicros,
      LongUnaryOperator anew) {
    try {
      return call.apply(fields);
    } catch (ConflictException e) {
      requireRefusedBefore(e);
      if (String.valueOf(TxProtocol.Relayed.INQUIRY)
          .equals(String.valueOf(e.detail().expected()))) {
        throw e;
      }
    }
    Map<String, @Nullable Object> again = new HashMap<>(fields);
    again.put("attempt", TxProtocol.Relayed.INQUIRY);
    for (int i = 0; i < MOST_INQUIRIES; i++) {
      long askedMicros = runMicros.getAsLong();
      try {
        return call.apply(again);
      } catch (ConflictException e) {
        long heardMicros = runMicros.getAsLong();
        requireRefusedBefore(e);
        long next = anew.applyAsLong(Long.parseLong(String.valueOf(e.detail().actual())));
        ConflictException.Age age = e.age();
        if (next == 0 || (age != null && age.minMicros() > heardMicros)) {
          again.put("attempt", next);
          return call.apply(again);
        }
        Long mostMicros = age == null ? null : age.maxMicros();
        if (mostMicros != null && mostMicros < askedMicros) {
          throw new ConflictException(
              "its key was refused during this run, so it is not saved: run this again to hear why, or if it is still meant",
              e.detail());
        }
      }
    }
    throw new VarveException(
        ErrorCode.UNAVAILABLE,
        "no writer could tell whether this run began before its key was refused, so it is not saved: run this again if it is still meant");
  }

  private static void requireRefusedBefore(ConflictException e) {
    if (e.detail().reason() != ConflictException.Reason.REFUSED_BEFORE) {
      throw e;
    }
  }
}
