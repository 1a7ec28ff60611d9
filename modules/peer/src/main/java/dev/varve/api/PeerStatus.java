package dev.varve.api;

import dev.varve.model.Position;
import org.jspecify.annotations.Nullable;

/**
 * How far a peer has got.
 *
 * @param position its newest basis and settled date
 * @param indexedT where the runs that it has adopted end
 * @param unindexedFacts the facts that it holds after those runs
 * @param writer the transactor that it last heard was writing, or null
 */
public record PeerStatus(
    Position position, long indexedT, long unindexedFacts, @Nullable String writer) {}
