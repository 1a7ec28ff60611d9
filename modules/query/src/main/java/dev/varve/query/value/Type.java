package dev.varve.query.value;

import dev.varve.model.Symbol;
import dev.varve.model.ValueType;
import org.jspecify.annotations.Nullable;

/** What the values in some place of a query are. */
public sealed interface Type {
  /** Why a place holds what it does, where that changes how an input is read. */
  enum Role {
    VALUE,
    TRANSACTION,
    /** The result of arithmetic on a transaction, which may be another. */
    SHIFTED,
    /** The result of arithmetic on an entity of unknown kind. */
    OF_ENTITY,
    /** What a function reads its argument as. It refuses any other itself. */
    OPERAND,
    /** The argument of {@code entid}, which may hold a name as well as an entity. */
    NAMED,
    /** Only the answer's pull asks for an entity, which {@code Checks} does not see. */
    PULLED
  }

  /** Values of one type. An entity is a ref, and its names are those of the source. */
  record Stored(ValueType type, @Nullable Symbol source, Role role) implements Type {
    public Stored(ValueType type, @Nullable Symbol source) {
      this(type, type == ValueType.REF ? source : null, Role.VALUE);
    }
  }

  record AttributeName(Symbol source) implements Type {}

  /** The values of any attribute, refs too. */
  record AnyFact() implements Type {}

  /**
   * What a function makes, as opposed to what it passes on.
   *
   * @param type null for a number whose type depends on the operands
   * @param listed whether it may also be a list of such values
   */
  record Computed(@Nullable ValueType type, boolean listed, Role role) implements Type {
    public static final Computed NUMBER = new Computed(null);

    public Computed(@Nullable ValueType type) {
      this(type, false, Role.VALUE);
    }
  }

  /**
   * What a default, a list of tuples or another branch gives: a constant, or with null anything.
   */
  record Other(@Nullable Object constant, Misfit allowed) implements Type {
    public Other(@Nullable Object constant) {
      this(constant, Misfit.ANY);
    }
  }

  /** Which inputs need not fit a type, as the default "n/a" need not be an amount. */
  enum Misfit {
    ANY,
    ALL_BUT_NAMES,
    NONE
  }

  /** A column of a list of which the query's constants or arguments pick some tuples. */
  record Picked() implements Type {}

  /** Returns the type of its values, if they have just one. */
  default @Nullable ValueType valueType() {
    return switch (this) {
      case Stored stored -> stored.type();
      case Computed computed -> computed.type();
      case AttributeName unused -> ValueType.REF;
      default -> null;
    };
  }

  /** Returns the source that has the names of its entities. */
  default @Nullable Symbol source() {
    return null;
  }

  default boolean isInput() {
    return this instanceof Other || this instanceof Picked;
  }

  default boolean isEntity() {
    return valueType() == ValueType.REF;
  }

  default boolean isTransaction() {
    return this instanceof Stored stored && stored.role() == Role.TRANSACTION;
  }

  default boolean mayBeTransaction() {
    return isTransaction() || (this instanceof Computed made && made.role() == Role.SHIFTED);
  }

  /** Tells whether it is the place of an entity that need not be a transaction. */
  default boolean isAnyEntity() {
    return this instanceof AttributeName
        || (this instanceof Stored stored && isEntity() && stored.role() == Role.VALUE);
  }

  default boolean isNumber() {
    return switch (valueType()) {
      case LONG, BIGINT, BIGDEC, DOUBLE, FLOAT -> true;
      case null -> this instanceof Computed;
      default -> false;
    };
  }

  default boolean isWhole() {
    return valueType() == ValueType.LONG || valueType() == ValueType.BIGINT;
  }

  /** Tells whether it is a function's, and a given text that meets it is read in this type. */
  default boolean readsText() {
    return this instanceof Computed && (isNumber() || valueType() == ValueType.INSTANT);
  }

  /** Tells whether only the row can tell if a value is a transaction. */
  default boolean mayBeEntity() {
    return isEntity()
        || this instanceof AnyFact
        || (this instanceof Computed made && made.role() == Role.OF_ENTITY);
  }

  /** Tells whether its values name entities where those belong. A stored text never does. */
  default boolean isName() {
    return valueType() == ValueType.KEYWORD
        || (this instanceof Computed
            && (valueType() == ValueType.STRING || valueType() == ValueType.TUPLE));
  }

  /** Tells whether a value of this type can equal one of another, once it has been converted. */
  default boolean meets(Type other) {
    return valueType() == other.valueType() || becomes(other) || other.becomes(this);
  }

  private boolean becomes(Type other) {
    return isInput()
        || this instanceof AnyFact
        || (other.isEntity() && (isName() || valueType() == ValueType.LONG))
        || (this instanceof Computed computed
            && ((isNumber() && (other.isNumber() || other.isEntity()))
                || (computed.listed() && other.valueType() == ValueType.TUPLE)));
  }

  /** Names it for a message, as in "a keyword". */
  default String label() {
    ValueType type = valueType();
    String name = isEntity() ? "entity" : type == null ? "number" : type.label();
    return ("aeio".indexOf(name.charAt(0)) < 0 ? "a " : "an ") + name;
  }
}
