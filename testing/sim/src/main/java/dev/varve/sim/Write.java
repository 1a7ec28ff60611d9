package dev.varve.sim;

import dev.varve.model.TxRequest;

/** One request, and what its senders have been told. Its user field names it in the log. */
final class Write {
  final TxRequest request;

  /** The highest t that had been shown when it was made. */
  final long afterT;

  /** Calls that are under way, or ended with an unknown outcome that no conflict has settled. */
  int callsInDoubt;

  /** Calls that have ended with an unknown outcome. */
  int unknownCalls;

  private int settledCalls;

  long savedT;

  Write(TxRequest request, long afterT) {
    this.request = request;
    this.afterT = afterT;
  }

  /** Notes a conflict for a call that began when so many had ended with an unknown outcome. */
  void settle(int unknownBefore) {
    callsInDoubt -= Math.max(0, unknownBefore - settledCalls);
    settledCalls = Math.max(settledCalls, unknownBefore);
  }

  @Override
  public String toString() {
    return request.toString();
  }
}
