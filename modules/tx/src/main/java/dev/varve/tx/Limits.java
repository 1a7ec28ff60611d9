package dev.varve.tx;

import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.VarveException;

/** The stated limits on one transaction. Text is measured in UTF-16 units. */
public final class Limits {
  /** The most bytes in an encoded request, and in the frame that it becomes. */
  public static final int TRANSACTION_BYTES = 32 << 20;

  /** The most operations in a request, and the most facts that it changes. */
  public static final int FACTS = 1_000_000;

  /** The longest string or byte string. */
  public static final int VALUE_LENGTH = 4 << 20;

  /** The longest key, user, author, tempid, keyword or symbol. */
  public static final int NAME_LENGTH = 4096;

  public static final int REASON_LENGTH = 64 << 10;

  /** How deep transaction functions may call one another. */
  public static final int CALL_DEPTH = 32;

  /** The most lists and maps in a request, which bounds the memory that decoding it takes. */
  public static final int COLLECTIONS = 2 * FACTS;

  /** The most {@code db/ensure} checks in a request. */
  public static final int ENSURES = 10_000;

  public static final int TUPLE_SLOTS = 8;

  /** The most attributes in a database. */
  public static final int ATTRIBUTES = 32_768;

  private Limits() {}

  /** Throws a too-large error if an amount is past its limit. */
  static void check(String what, long amount, long limit) {
    if (amount > limit) {
      throw new VarveException(
          ErrorCode.TOO_LARGE, what + " is " + amount + ", and the limit is " + limit);
    }
  }

  static void check(Frame frame) {
    check("the size of the transaction in bytes", frame.bytes().length, TRANSACTION_BYTES);
  }
}
