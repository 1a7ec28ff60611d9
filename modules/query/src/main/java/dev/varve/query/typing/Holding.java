package dev.varve.query.typing;

import dev.varve.query.value.Type;

/** What a variable holds, where that is not simply a value in the type of all its clauses. */
sealed interface Holding {
  enum Plain implements Holding {
    VALUE,
    /** An argument in its one type. A decimal keeps the spelling that the caller gave it. */
    ARGUMENT,
    /**
     * The value of any attribute, so perhaps a keyword that names an entity. A clause that needs
     * the entity gets it in a variable of its own, and either may be bound first.
     */
    ANY_FACT,
    /** For a rule's parameter: a value that the rule can only test. */
    TESTED,
    /** For a rule's parameter: the rule is to answer with an input as it was written. */
    ANSWER_AS_WRITTEN
  }

  /**
   * An input as it was written, since no one type serves it. Each clause gets a converted copy.
   *
   * @param origin decides what it means to functions and in the answer
   * @param direct whether no call, list or rule's answer has passed it on, so that {@code Checks}
   *     has seen it
   * @param isEntity whether a caller needs it as any entity, so that a number in it is an id
   */
  record Written(TypeGraph.Node origin, boolean direct, boolean isEntity) implements Holding {
    Written(TypeGraph.Node origin, boolean direct) {
      this(origin, direct, false);
    }
  }

  /** For a rule's parameter: the caller has an entity there, where the rule may find its name. */
  record Entity(Type type) implements Holding {}

  /**
   * A stored or computed name, or a number that has to be a transaction's id. A clause that needs
   * the entity gets it in a variable of its own.
   *
   * @param mustFit whether it is nothing but a name, so that a value that is none is an error
   * @param ambiguous whether it may also hold stored values that name nothing
   */
  record Name(boolean isNumber, boolean mustFit, boolean ambiguous) implements Holding {}

  default boolean comesFromCaller() {
    return this != Plain.VALUE && this != Plain.ANSWER_AS_WRITTEN && !(this instanceof Entity);
  }
}
