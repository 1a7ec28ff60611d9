/**
 * How a peer reads in a cluster that has relays.
 *
 * <p>A pull of one entity is an {@link dev.varve.peer.relayed.EntityRead}: the {@code PeerCache}
 * has its layers, or the {@code Fetcher} gets the rest by one call through {@code Relays}, on the
 * reading thread. {@link dev.varve.peer.relayed.RelayedDb} gives the engine the same two. Each
 * reply tells {@code Newest} how far the database has got, and {@link
 * dev.varve.peer.relayed.RelayFollower} asks when no read has. For long scans, and while no relay
 * answers, {@code Direct} opens the runs and follows the whole feed.
 *
 * <p>Every peer's JVM compiles this path, and its compiler copies each short method into all of its
 * callers. It copies none of over 325 bytes, and nothing that is {@link
 * dev.varve.runtime.Outlined}, so each stage is one or the other. {@code CompiledUnitsTest} holds
 * them to that, and journal/short-path.md has the figures.
 */
@NullMarked
package dev.varve.peer.relayed;

import org.jspecify.annotations.NullMarked;
