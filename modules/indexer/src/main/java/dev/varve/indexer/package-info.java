/**
 * Turns the committed log into runs and sealed stretches, and keeps their number small.
 *
 * <p>An {@link dev.varve.indexer.Indexer} stands by until the catalog stops changing, then raises
 * its epoch and serves a {@code IndexerTerm}. In a term three duties go on side by side, and meet
 * only in the catalog: the {@code Flusher} adds to it, two {@code Compactor}s merge what it lists
 * as {@code Tiering} advises, and the {@code Collector} trims and deletes what it no longer needs.
 * When there is a backlog, the {@code IndexScheduler} hands some of the writing to each standby's
 * {@code TaskServer}.
 *
 * <p>Safety needs no clock. Every change is a compare-and-set on the version that this term wrote
 * last, so a replaced indexer changes nothing. It trims only what a committed catalog has sealed,
 * and deletes only what a committed catalog has tombstoned, and both stay true for ever.
 */
@NullMarked
package dev.varve.indexer;

import org.jspecify.annotations.NullMarked;
