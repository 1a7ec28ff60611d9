package dev.varve.bench;

import java.util.EnumMap;
import java.util.Map;

/** What a process uses up. Times are of the processor, in nanoseconds. */
enum Cost {
  PROCESS,
  /** The processes of drivers that only write, which count under nothing else. */
  WRITERS,
  COMPILING,
  COLLECTING,
  /** The threads that make load, with the reads that they make. */
  DRIVER_THREADS,
  /** Inside the peer's calls, on the caller's thread. */
  IN_CLAIMS,
  IN_DATALOG,
  IN_HISTORIES,
  /** Writing answers down. */
  RECORDING,
  /** By the clock, in the young pauses that {@link Pauses} counts. */
  PAUSED,
  /** Bytes of the heap. */
  ALLOCATED,
  RELAY_CALLS("varve_peer_relay_calls_total"),
  STORAGE_CALLS("varve_segment_client_requests_total"),
  FILE_READS("varve_peer_shared_reads_total"),
  BYTES_IN("varve_network_received_bytes_total"),
  BYTES_OUT("varve_network_sent_bytes_total");

  /** The product's counter of it, or nothing. */
  final String metric;

  Cost() {
    this("");
  }

  Cost(String metric) {
    this.metric = metric;
  }

  /** Returns where the time inside a kind of read counts. */
  static Cost inside(Measure read) {
    return switch (read) {
      case DATALOG -> IN_DATALOG;
      case HISTORY -> IN_HISTORIES;
      default -> IN_CLAIMS;
    };
  }

  /** Picks the costs out of a peer's or a node's metrics. */
  static Map<Cost, Long> among(Map<String, Double> metrics) {
    Map<Cost, Long> costs = new EnumMap<>(Cost.class);
    for (Cost cost : values()) {
      Double total = metrics.get(cost.metric);
      if (total != null) {
        costs.put(cost, total.longValue());
      }
    }
    return costs;
  }
}
