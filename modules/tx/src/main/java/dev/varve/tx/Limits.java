package dev.varve.tx;

import dev.varve.model.Bytes;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.Keyword;
import dev.varve.model.Schema;
import dev.varve.model.Symbol;
import dev.varve.model.VarveException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The stated limits on one transaction. Text is measured in UTF-16 units. */
public final class Limits {
  /** The most bytes in an encoded request, and in the frame that it becomes. */
  public static final int TRANSACTION_BYTES = 32 << 20;

  /** The most encoded bytes that a transaction's function calls return between them. */
  public static final int RETURNED_BYTES = 4 * TRANSACTION_BYTES;

  /** The most operations in a request, and the most facts that it changes. */
  public static final int FACTS = 1_000_000;

  /** The longest string or byte string. */
  public static final int VALUE_LENGTH = 4 << 20;

  /** The longest key, user, author, tempid, keyword or symbol. */
  public static final int NAME_LENGTH = 4096;

  public static final int REASON_LENGTH = 64 << 10;

  /** How deep transaction functions may call one another. */
  public static final int CALL_DEPTH = 32;

  /** How long a transaction's functions may take, as may each kind of its predicates. */
  public static final Duration CALL_TIME = Duration.ofSeconds(30);

  /** The most lists and maps in a request, which bounds the memory that decoding it takes. */
  public static final int COLLECTIONS = 2 * FACTS;

  /** The most {@code db/ensure} checks in a request. */
  public static final int ENSURES = 10_000;

  public static final int TUPLE_SLOTS = 8;

  /** The most attributes in a database. */
  public static final int ATTRIBUTES = 32_768;

  /** The most times that idents are given or retracted in a database. */
  public static final int IDENT_FACTS = 1_250_000;

  /** The most times that attributes are created or changed in a database. */
  public static final int DEFINITIONS = 65_536;

  /** The most bytes of names in the history of a schema. */
  public static final int NAME_BYTES = 32 << 20;

  /** Counts distinct facts that a transaction changes, long before they are encoded. */
  public static final class Tally {
    private long facts;
    private long atLeastBytes;

    public void add(Object value) {
      atLeastBytes += length(value);
      check("the number of facts to change", ++facts, FACTS);
      check("the size of the transaction in bytes", atLeastBytes, TRANSACTION_BYTES);
    }

    private static long length(@Nullable Object value) {
      return switch (value) {
        case String text -> text.length();
        case Bytes bytes -> bytes.length();
        case URI uri -> uri.toString().length();
        case Keyword keyword -> keyword.text().length();
        case Symbol symbol -> symbol.text().length();
        case List<?> tuple -> tuple.stream().mapToLong(Tally::length).sum();
        case null, default -> 0;
      };
    }
  }

  private Limits() {}

  /** Throws a too-large error if an amount is past its limit. */
  public static void check(String what, long amount, long limit) {
    if (amount > limit) {
      throw new VarveException(
          ErrorCode.TOO_LARGE, what + " is " + amount + ", and the limit is " + limit);
    }
  }

  /**
   * Bounds the history of a schema, which every node keeps in memory and a run in its manifest. A
   * database that is already past one limit can still do what does not add to it.
   */
  public static void check(Schema.Size before, Schema.Size after) {
    check(
        "the number of times that idents have been given or retracted",
        after.identFacts(),
        Math.max(IDENT_FACTS, before.identFacts()));
    check(
        "the number of times that attributes have been created or changed",
        after.definitions(),
        Math.max(DEFINITIONS, before.definitions()));
    check(
        "the size in bytes of all names in the history of the schema",
        after.nameBytes(),
        Math.max(NAME_BYTES, before.nameBytes()));
  }

  public static void check(Frame frame) {
    check("the size of the transaction in bytes", frame.bytes().length, TRANSACTION_BYTES);
  }
}
