/**
 * The database value: runs plus novelty, cut at t.
 *
 * <p>{@link dev.varve.db.TieredDb} appends frames to {@link dev.varve.db.novelty} and adopts runs.
 * Its values ({@code Snapshot}) send a short read, which is a family or one value's holders, to the
 * {@code HistoryCache}, and stream any other through the {@code Scanner}. A list of many families
 * goes round the cache, through {@link dev.varve.db.lists}. {@link dev.varve.db.pull} and {@link
 * dev.varve.db.changes} work on any {@link dev.varve.db.Db}.
 *
 * <p>A value reads through a {@link dev.varve.db.Backend}, which is the {@code TieredDb} itself or,
 * in a peer that has relays, their client.
 */
@NullMarked
package dev.varve.db;

import org.jspecify.annotations.NullMarked;
