/**
 * The stream of committed transactions, and the calls that peers make to relays.
 *
 * <p>A transactor or a relay keeps the end of the log in a {@link dev.varve.feed.FeedServer}. A
 * {@link dev.varve.feed.Follower} pulls from the best one that answers, or else from the log, and
 * keeps a database up to date. A peer that has relays takes only the news, by {@link
 * dev.varve.feed.RelayProtocol}.
 */
@NullMarked
package dev.varve.feed;

import org.jspecify.annotations.NullMarked;
