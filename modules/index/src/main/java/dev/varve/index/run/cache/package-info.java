/**
 * What a reader keeps of runs in memory, beyond their manifests.
 *
 * <p>{@code BlockCache} has the blocks that short reads fetched, {@code WholeExtents} the extents
 * in most demand, and {@code FilterCache} the filters of unique attributes.
 */
@NullMarked
package dev.varve.index.run.cache;

import org.jspecify.annotations.NullMarked;
