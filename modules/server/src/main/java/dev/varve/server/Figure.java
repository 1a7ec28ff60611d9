package dev.varve.server;

import dev.varve.runtime.Metrics;
import dev.varve.server.format.Reply;
import java.util.Map;

/** A gauge that says how a node is doing, and its field in a reply. Each role has only some. */
enum Figure {
  T("t", "t", false),
  BASIS_AGE("basisAgeSeconds", "basis_age_seconds", false),
  ACCESS_VERSION("accessVersion", "access_version", false),
  INDEXED_T("indexedT", "indexed_t", false),
  UNINDEXED_FACTS("unindexedFacts", "unindexed_facts", false),
  ACTIVE("active", "active", true),
  INDEXING("indexing", "indexer_active", true),
  FACTS_TO_MERGE("factsToMerge", "indexer_facts_to_merge", false),
  PEER_LAG("peerLag", "feed_peer_lag", false),
  SQL_PORT("sqlPort", "sql_port", false),
  MEMBER("member", "log_member", true),
  VOTING("voting", "log_voting", true),
  FOUNDING("logFounding", "log_founding", true),
  MISPLACED_SEGMENTS("misplacedSegments", "segments_misplaced", false),
  SEGMENTS_IN_ONE_ZONE("segmentsInOneZone", "segments_in_one_zone", false),
  LOG_IN_ONE_ZONE("logInOneZone", "log_in_one_zone", true),
  ZONE_LOSS_STOPS_WRITES("zoneLossStopsWrites", "zone_loss_stops_writes", true),
  KEEPER_LIST_FORMAT("keeperListFormat", "keeper_list_format", false);

  private final String field;
  private final String gauge;
  private final boolean flag;

  Figure(String field, String gauge, boolean flag) {
    this.field = field;
    this.gauge = gauge;
    this.flag = flag;
  }

  /** Adds this node's own figures to a reply. */
  static Reply read(Metrics metrics, Reply reply) {
    Map<String, Double> gauges = metrics.values();
    for (Figure figure : values()) {
      Double value = gauges.get(figure.gauge);
      if (value != null) {
        reply.with(figure.field, figure.flag ? (Object) (value > 0) : (Object) value.longValue());
      }
    }
    return reply;
  }

  /** Adds the figures that another node reported. */
  static Reply copy(Map<?, ?> health, Reply reply) {
    for (Figure figure : values()) {
      reply.withOptional(figure.field, health.get(figure.field));
    }
    return reply;
  }
}
