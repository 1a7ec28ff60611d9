/**
 * The stream of committed transactions, its relays and its followers.
 *
 * <p>A {@code FeedServer} holds the end of the log, and a {@code Follower} keeps a database up with
 * it through an {@code Upstream}. A {@link dev.varve.feed.Relay} passes it on, from the place that
 * the {@code RelayTree} gives it.
 *
 * <p>A relay also reads for the peers on its machine. {@code HistoryServer} sends whole histories,
 * {@code RunsServer} makes short reads and the lists that {@code Homes} places with it, and {@link
 * dev.varve.feed.Manifests} opens runs. A peer's side is {@link dev.varve.feed.LocalRelay}. Every
 * such call goes over a {@code RelayLink}, which leaves the work to the caller when the relay
 * fails.
 */
@NullMarked
package dev.varve.feed;

import org.jspecify.annotations.NullMarked;
