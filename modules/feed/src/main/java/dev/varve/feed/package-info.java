/** The stream of committed transactions, its relays and its followers. */
@NullMarked
package dev.varve.feed;

import org.jspecify.annotations.NullMarked;
