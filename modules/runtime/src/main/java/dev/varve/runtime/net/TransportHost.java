package dev.varve.runtime.net;

import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import java.util.concurrent.ThreadFactory;

/** What a real network needs of its host. */
public interface TransportHost extends Host {
  /** Makes daemon threads that are named for the node and a purpose. */
  ThreadFactory threads(String purpose);

  /** Returns the error for a call that is made after the host has closed. */
  VarveException closedError();
}
