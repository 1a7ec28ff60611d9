package dev.varve.index.run.format;

import dev.varve.model.Ids;
import dev.varve.model.ValueCodec;
import dev.varve.model.VarveException;

/**
 * The layout of a block of datoms, which is the same in every order. Storage adds the checksum, and
 * the run's manifest names the version.
 *
 * <pre>
 * block = rows:varint valueBytes:varint column*10        (see {@link Columns})
 * </pre>
 *
 * <p>Each row has one byte in FLAGS, which says how it differs from the row before and so which
 * other columns it draws on. A retraction of the value just asserted costs its flags and its t, and
 * the assertion that replaces it shares that t.
 *
 * <ul>
 *   <li>Entity: the same; the next; in the same family (a step in MEMBERS); or in another (a step
 *       in FAMILIES, the member in MEMBERS).
 *   <li>Attribute: the same, or in ATTRIBUTES.
 *   <li>t: the same; the entity's own, for a transaction; one already met in this block (how many
 *       distinct ones ago, in REPEATS); or a step in TIMES, taken from the row before, or for a new
 *       entity from the first row of the entity before.
 *   <li>Value: the same; one already met (its number, in REPEATS); a number; or a literal.
 * </ul>
 *
 * <p>A number is a long, an instant or a decimal of up to eight bytes. Its byte in HEADS gives its
 * kind, base and unit, and a decimal's scale follows. NUMBERS has its distance, in units, from the
 * base: zero, the attribute's last number, or the row's entity, which makes a ref to a component
 * one byte. A literal has in HEADS its tag, how many bytes it shares with the attribute's last
 * literal, and how many more lie in TEXT or BINARY.
 */
final class BlockFormat {
  static final int MAX_ROWS = 1 << 16;

  static final int FLAGS = 0;
  static final int FAMILIES = 1;
  static final int MEMBERS = 2;
  static final int ATTRIBUTES = 3;
  static final int TIMES = 4;
  static final int REPEATS = 5;
  static final int HEADS = 6;
  static final int NUMBERS = 7;
  static final int TEXT = 8;
  static final int BINARY = 9;
  static final int COLUMNS = 10;

  static final int ADDED = 1;
  static final int NEW_ATTRIBUTE = 2;

  static final int ENTITY_MASK = 3 << 2;
  static final int SAME_ENTITY = 0;
  static final int NEXT_ENTITY = 1 << 2;
  static final int SAME_FAMILY = 2 << 2;
  static final int OTHER_FAMILY = 3 << 2;

  static final int T_MASK = 3 << 4;
  static final int SAME_T = 0;
  static final int OWN_T = 1 << 4;
  static final int REPEATED_T = 2 << 4;
  static final int NEW_T = 3 << 4;

  static final int VALUE_MASK = 3 << 6;
  static final int SAME_VALUE = 0;
  static final int REPEATED_VALUE = 1 << 6;
  static final int NUMBER = 2 << 6;
  static final int LITERAL = 3 << 6;

  /** A number's head is kind + 4 * base + 16 * unit. */
  static final int LONG_KIND = 0;

  static final int INSTANT_KIND = 1;
  static final int DECIMAL_KIND = 2;
  static final int FROM_ZERO = 0;
  static final int FROM_LAST = 1;
  static final int FROM_ENTITY = 2;

  /** Attributes that are equal modulo this share their "last" number and literal. */
  static final int CONTEXTS = 128;

  private BlockFormat() {}

  /** Returns one, a family, a millisecond, a second or a day. */
  static long unit(int code) {
    return switch (code) {
      case 0 -> 1;
      case 1 -> Ids.MEMBERS_PER_FAMILY;
      case 2 -> 1000;
      case 3 -> 1_000_000;
      case 4 -> 86_400_000_000L;
      default -> throw VarveException.corrupt("a number has the unknown unit " + code);
    };
  }

  /** Tells whether {@link ValueCodec} writes a length after this tag, which a literal omits. */
  static boolean hasLength(int tag) {
    return isText(tag) || tag == ValueCodec.BYTES || tag == ValueCodec.BIGINT;
  }

  static boolean isText(int tag) {
    return tag == ValueCodec.STRING
        || tag == ValueCodec.KEYWORD
        || tag == ValueCodec.SYMBOL
        || tag == ValueCodec.URI_TAG;
  }
}
