package dev.varve.model;

/** An EDN symbol, such as a query variable or a function's name. */
public record Symbol(String text) {
  @Override
  public String toString() {
    return text;
  }
}
