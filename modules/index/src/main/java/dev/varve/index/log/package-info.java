/**
 * The sealed log: every transaction's frame, kept for ever in segments.
 *
 * <p>A {@link dev.varve.index.log.SealedLog} lists stretches that tile (0, t]. Each flush seals a
 * small one, and neighbours are merged until they are large enough to be final. A stretch is some
 * segments of compressed blocks, keyed by t. Each block starts with the Merkle frontier of all that
 * came before it, so the hash of any subtree follows from the one block that holds its last leaf.
 */
@NullMarked
package dev.varve.index.log;

import org.jspecify.annotations.NullMarked;
