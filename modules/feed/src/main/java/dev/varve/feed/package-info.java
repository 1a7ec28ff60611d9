/**
 * The stream of committed transactions, its relays and its followers. A relay also makes the short
 * reads of the peers on its machine, through {@link dev.varve.feed.LocalRelay}.
 */
@NullMarked
package dev.varve.feed;

import org.jspecify.annotations.NullMarked;
