/**
 * The relay: a cache of the database that many peers share.
 *
 * <p>{@link dev.varve.relay.Relay} follows the feed into a {@code RelayDb}, which keeps the
 * recently written families in a {@code FamilyStore} outside the heap and everything else in a
 * {@link dev.varve.db.TieredDb}. The {@code FamilyLoader} fills that store in the background.
 * {@code ReadServer} and {@code ListServer} answer the {@link dev.varve.feed.RelayProtocol calls of
 * peers}.
 */
@NullMarked
package dev.varve.relay;

import org.jspecify.annotations.NullMarked;
