package dev.varve.runtime;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.model.codec.Unwritten;
import org.jspecify.annotations.Nullable;

/**
 * Where a node listens, and which node is meant. A host name or a port may come to lead to another
 * node, so a call is sent only once the other end has proved to be this one.
 *
 * @param node the name of the node meant, or null for a bare place, such as one to listen at. It is
 *     not encoded: a record that pairs a name with an address sets it, by {@link #of}
 */
public record Address(String host, int port, @Unwritten @Nullable String node) {
  public Address(String host, int port) {
    this(host, port, null);
  }

  /** Reads {@code host:port}. */
  public static Address parse(String text) {
    int colon = text.lastIndexOf(':');
    if (colon < 1
        || !text.substring(colon + 1).matches("\\d{1,5}")
        || Integer.parseInt(text.substring(colon + 1)) > 65535) {
      throw VarveException.invalid("\"" + text + "\" is not an address of the form host:port");
    }
    return new Address(text.substring(0, colon), Integer.parseInt(text.substring(colon + 1)));
  }

  /** Returns this place as the address of a node. */
  public Address of(String name) {
    return new Address(host, port, name);
  }

  /** Returns the host and port alone, to compare places whoever is meant to be there. */
  public Address place() {
    return new Address(host, port);
  }

  /**
   * Checks that whoever answered here is the node meant, if one is.
   *
   * @throws VarveException {@code UNAVAILABLE} if another node answered
   */
  public void checkReached(Network.Caller answered) {
    if (node != null && !node.equals(answered.name())) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE, answered.name() + " answers at " + this + ", not " + node);
    }
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
