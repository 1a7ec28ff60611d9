package dev.varve.sim;

import dev.varve.model.TxRequest;

/** One request, and what its senders have been told. Its user field names it in the log. */
final class Write {
  final TxRequest request;

  /** The highest t that had been shown when it was made. */
  final long afterT;

  /** Calls that are under way, or ended with an unknown outcome. */
  int callsInDoubt;

  long savedT;

  Write(TxRequest request, long afterT) {
    this.request = request;
    this.afterT = afterT;
  }

  @Override
  public String toString() {
    return request.toString();
  }
}
