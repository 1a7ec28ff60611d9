package dev.varve.server;

import java.util.Map;
import java.util.stream.Collectors;
import dev.varve.runtime.Metrics;
import java.util.stream.Stream;

/** A gauge that says how a node is doing, and its field in a reply. Each role has only some. */
enum Figure {
  T("t", "t", false),
  INDEXED_T("indexedT", "indexed_t", false),
  UNINDEXED_FACTS("unindexedFacts", "unindexed_facts", false),
  ACTIVE("active", "active", true),
  INDEXING("indexing", "indexer_active", true),
  VOTING("voting", "log_voting", true),
  MISPLACED_SEGMENTS("misplacedSegments", "segments_misplaced", false);

  private final String field;
  private final String gauge;
  private final boolean flag;

  Figure(String field, String gauge, boolean flag) {
    this.field = field;
    this.gauge = gauge;
    this.flag = flag;
  }

  /** Reads the gauges that a node has, by their names. */
  static Map<String, Long> read(Metrics metrics) {
    Map<String, Double> all = metrics.values();
    return Stream.of(values())
        .map(figure -> figure.gauge)
        .filter(all::containsKey)
        .collect(Collectors.toMap(gauge -> gauge, gauge -> all.getOrDefault(gauge, 0.0).longValue()));
  }

  static Reply add(Reply reply, Map<String, Long> gauges) {
    for (Figure figure : values()) {
      Long value = gauges.get(figure.gauge);
      if (value != null) {
        reply.with(figure.field, figure.flag ? (Object) (value > 0) : value);
      }
    }
    return reply;
  }
}
