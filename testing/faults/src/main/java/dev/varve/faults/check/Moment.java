package dev.varve.faults.check;

/** The basis that a read asks for. */
public sealed interface Moment {
  record Newest() implements Moment {}

  /** The newest basis of a connection that has acknowledged t. Nothing is sent to the peer. */
  record AfterOwnWrite(long t) implements Moment {}

  record AtLeast(long t) implements Moment {}

  record Synced() implements Moment {}

  record AsOf(long t) implements Moment {}

  record AsOfDate(long micros) implements Moment {}
}
