/**
 * How a run is stored.
 *
 * <p>A run is one sorted sequence of blocks, in sections. A block's stored {@code Key} starts with
 * its section's number.
 *
 * <pre>
 * 0     EAVT, with the transactions' entities last
 * 2, 3  AEVT   live, retired      long values are pointers into EAVT (LongValues)
 * 4, 5  AVET   live, retired      the attributes that were indexed when it was written
 * 6, 7  VAET   live, retired
 * 8     who holds each CommonValue, a filter for each unique attribute (ValueFilter), and the
 *       words of each attribute with db/fulltext (TextPartition)
 * 9     the Manifest: directory, bitmap of families, schema datoms, statistics and Zones
 * </pre>
 *
 * <p>An assertion that is followed directly by its retraction is <em>retired</em> with it, so a
 * read of what holds now can pass over both. Blocks of datoms follow {@code BlockFormat}. They are
 * grouped into {@code Extent}s of a few MB, each a segment, except that small ones share segment 0
 * with the manifest. A reader knows only the extents: storage finds the blocks of a range of keys.
 * EAVT's segments are placed by ranges of families, so one node has a family's large runs.
 */
@NullMarked
package dev.varve.index.run.format;

import org.jspecify.annotations.NullMarked;
