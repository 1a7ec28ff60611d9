package dev.varve.runtime.net;

import dev.varve.runtime.Network;

/** A network that can be shut. */
public interface Transport extends Network {
  void close();
}
