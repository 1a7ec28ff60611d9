package dev.varve.runtime;

import dev.varve.model.VarveException;

/** Where a node listens. */
public record Address(String host, int port) {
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

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
