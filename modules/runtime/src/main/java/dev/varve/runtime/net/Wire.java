package dev.varve.runtime.net;

import dev.varve.runtime.Metrics;
import dev.varve.runtime.Network;
import java.nio.channels.ClosedChannelException;
import java.security.cert.CertPathBuilderException;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;

/**
 * What passes between two nodes. Inside TLS, each message is a 32-bit length and a body:
 *
 * <pre>
 * greeting = "VRVE" version:u8 database:uuid era:i64 origin:uuid [release:u8 [kind:u8]]
 *                                                        first, from both ends
 * refusal  = "RVKD"                                      in its place, to a revoked certificate
 * request  = id:varint name:string arguments
 * reply    = id:varint outcome [access:varint] [footing:varint]
 *                                                        in any order
 * </pre>
 *
 * <p>Release 0.6.0 leaves out its number, and earlier ones, which are refused, the origin too. Only
 * a successful reply has its sender's {@code AccessVersion}, which is left out if it is 0 and no
 * {@code Footing} follows. Only a caller gives a kind, which is 1 if it will ask for claims alone.
 */
final class Wire {
  private static final int MAX_HEADER = 256;
  static final int MAX_FRAME = Network.MAX_MESSAGE + MAX_HEADER;

  private Wire() {}

  static LongAdder sentBytes(Metrics metrics) {
    return metrics.counter("network_sent_bytes", "Bytes sent to other nodes");
  }

  static LongAdder receivedBytes(Metrics metrics) {
    return metrics.counter("network_received_bytes", "Bytes received from other nodes");
  }

  /** Returns the innermost explanation of a network failure. */
  static String reason(Throwable failure) {
    if (failure instanceof CertPathBuilderException) {
      return "the two ends hold credentials from different clusters";
    }
    if (failure instanceof ClosedChannelException) {
      return "the connection closed";
    }
    Throwable cause = failure.getCause();
    return cause != null
        ? reason(cause)
        : Objects.requireNonNullElse(failure.getMessage(), failure.toString());
  }
}
