/**
 * Runs: every datom of a stretch of the log, in all four orders, as immutable segments.
 *
 * <p>{@link dev.varve.index.run.RunWriter} makes them, {@link dev.varve.index.run.RunOpener} opens
 * them, and {@link dev.varve.index.run.Runs} reads several as one.
 *
 * <h2>The format</h2>
 *
 * <p>A run is one sorted sequence of blocks, in sections. A block's stored {@code Key} starts with
 * its section's number.
 *
 * <pre>
 * 0     EAVT, with the transactions' entities last
 * 2, 3  AEVT   live, retired      long values are pointers into EAVT (LongValues)
 * 4, 5  AVET   live, retired      the attributes that were indexed when it was written
 * 6, 7  VAET   live, retired
 * 8     who holds each CommonValue, and a filter for each unique attribute (ValueFilter)
 * 9     the Manifest: directory, bitmap of families, schema datoms, statistics and Zones
 * </pre>
 *
 * <p>An assertion that is followed directly by its retraction is <em>retired</em> with it, so a
 * read of what holds now can pass over both. Blocks of datoms follow {@code BlockFormat}. They are
 * grouped into {@code Extent}s of a few MB, each a segment, except that small ones share segment 0
 * with the manifest. A reader knows only the extents: storage finds the blocks of a range of keys.
 * EAVT's segments are placed by ranges of families, so one node has a family's large runs.
 *
 * <h2>The code</h2>
 *
 * <p>Datoms move as {@code Rows} under a {@code Cursor}, and become objects only when they are
 * returned. To write, {@code RunBuilder} merges {@code Source}s into {@code SectionWriter}s, while
 * {@code Audit} and {@code Census} watch what comes out. To read, {@code ReadPlan} picks the
 * sections that can hold an answer and merges a {@code BlockStream} from each. {@code Lookup}
 * decides what a short read brings into memory besides its own blocks.
 */
@NullMarked
package dev.varve.index.run;

import org.jspecify.annotations.NullMarked;
