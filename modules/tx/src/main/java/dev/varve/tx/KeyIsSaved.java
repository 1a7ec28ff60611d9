package dev.varve.tx;

/** Thrown instead of applying a request whose key an earlier transaction has. */
public final class KeyIsSaved extends RuntimeException {
  private final long t;

  public KeyIsSaved(long t) {
    super("transaction " + t + " has this key", null, false, false);
    this.t = t;
  }

  public long t() {
    return t;
  }
}
