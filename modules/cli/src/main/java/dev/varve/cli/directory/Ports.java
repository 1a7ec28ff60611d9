package dev.varve.cli.directory;

import dev.varve.model.VarveException;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/** Hands out free ports on loopback, counting up. */
public final class Ports {
  public static final int USUAL = 7400;
  private static final String LOOPBACK = "127.0.0.1";

  private final Set<Address> spokenFor = new HashSet<>();
  private int next;

  /**
   * Starts at a port or, for 0, at a random one below the range that the kernel gives to outgoing
   * connections. One of those could otherwise take a node's port while the node is down.
   */
  public Ports(int first, List<Cluster.Node> existing) {
    if (first < 0 || first > 65535) {
      throw VarveException.invalid("--port must be from 0 to 65535");
    }
    next = first == 0 ? ThreadLocalRandom.current().nextInt(10_000, 32_000) : first;
    existing.forEach(node -> spokenFor.addAll(List.of(node.address().place(), node.http())));
  }

  public Address take() {
    while (next <= 65535) {
      Address address = new Address(LOOPBACK, next++);
      if (!spokenFor.contains(address) && isFree(address)) {
        return address;
      }
    }
    throw VarveException.invalid("there are too few free ports from there up: give a lower --port");
  }

  /** Returns the address if it is free, and otherwise another. */
  public Address keep(Address address) {
    return isFree(address) ? address : take();
  }

  public static boolean isFree(Address address) {
    try (ServerSocket socket = new ServerSocket()) {
      socket.bind(new InetSocketAddress(address.host(), address.port()));
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
