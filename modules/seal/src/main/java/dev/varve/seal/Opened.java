package dev.varve.seal;

/** What a reader gets for a sealed value. Each prints as a screen might show it. */
public sealed interface Opened {
  record Clear(String text) implements Opened {
    @Override
    public String toString() {
      return text;
    }
  }

  /** The key store says that the subject was erased. */
  record Erased() implements Opened {
    @Override
    public String toString() {
      return "[erased]";
    }
  }

  /** The value cannot be read now. That says nothing of whether it was erased. */
  record Unavailable(String why) implements Opened {
    @Override
    public String toString() {
      return "[unavailable]";
    }
  }
}
