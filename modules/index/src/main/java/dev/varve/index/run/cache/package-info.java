/**
 * What a reader keeps of runs beyond their manifests.
 *
 * <p>{@code BlockCache} has the blocks that short reads fetched, {@code SegmentCache} the segments
 * in most demand, on a disk, and {@code FilterCache} the filters of unique attributes.
 */
@NullMarked
package dev.varve.index.run.cache;

import org.jspecify.annotations.NullMarked;
