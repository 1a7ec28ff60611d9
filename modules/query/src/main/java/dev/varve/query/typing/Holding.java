package dev.varve.query.typing;

/** What a variable holds, where that is not simply a value in the type of all its clauses. */
sealed interface Holding {
  enum Plain implements Holding {
    VALUE,
    /** An argument in its one type. A decimal keeps the spelling that the caller gave it. */
    ARGUMENT,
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
   */
  record Written(TypeGraph.Node origin, boolean direct) implements Holding {}

  /**
   * A stored or computed name, or a number that has to be a transaction's id. A clause that needs
   * the entity gets it in a variable of its own.
   *
   * @param mustFit whether it is nothing but a name, so that a value that is none is an error
   * @param ambiguous whether it may also hold stored values that name nothing
   */
  record Name(boolean isNumber, boolean mustFit, boolean ambiguous) implements Holding {}

  default boolean comesFromCaller() {
    return this != Plain.VALUE && this != Plain.ANSWER_AS_WRITTEN;
  }
}
