/**
 * How a peer reads in a cluster that has relays.
 *
 * <p>{@link dev.varve.peer.relayed.RelayedDb} answers from the {@code PeerCache}, and otherwise by
 * one call from the reading thread to the relay that {@code Relays} has chosen. Each reply also
 * brings the news, and {@link dev.varve.peer.relayed.RelayFollower} asks for it when no read has.
 * For long scans, and while no relay answers, {@code Direct} opens the runs and follows the whole
 * feed.
 */
@NullMarked
package dev.varve.peer.relayed;

import org.jspecify.annotations.NullMarked;
