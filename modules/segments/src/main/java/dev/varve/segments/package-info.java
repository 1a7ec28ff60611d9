/**
 * The node that stores, serves, scrubs and repairs segments.
 *
 * <p>{@code SegmentNode} answers the calls. {@code LocalSegmentStore} owns the files and {@code
 * BlockServer} reads those that {@code OpenSegments} holds ready. In the background, {@code
 * Preloader} fills the page cache, {@code Scrubber} looks for damage, {@code Balancer} offers each
 * segment to its owners, and {@code Repairer} fetches what is offered or damaged. {@code
 * KeeperAdmin} changes the list of keepers. Formats, placement and the client are in {@code
 * dev.varve.storage.segment}.
 */
@NullMarked
package dev.varve.segments;

import org.jspecify.annotations.NullMarked;
