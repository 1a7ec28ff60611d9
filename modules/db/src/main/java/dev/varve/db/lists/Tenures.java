package dev.varve.db.lists;

/** What is kept about who has held one common value, and when. */
public sealed interface Tenures permits Holders, Spans {
  long coversT();

  long heapBytes();
}
