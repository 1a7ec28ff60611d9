/**
 * The database value: runs plus novelty, cut at t.
 *
 * <p>{@link dev.varve.db.TieredDb} appends frames to {@code Novelty} and adopts runs. Its values
 * ({@code Snapshot}) send a short read, which is a family or one value's holders, to the {@code
 * HistoryCache}, and stream any other through the {@code Scanner}. {@link dev.varve.db.Pull} and
 * {@link dev.varve.db.Changes} work on any {@link dev.varve.db.Db}.
 *
 * <p>A list of many families goes round the cache: {@code Sieves} tell which of them hold a common
 * value, and {@code Fields} fetches single values.
 *
 * <p>Beside a relay, the cache is filled by {@link dev.varve.db.Parcel}s that the relay's {@code
 * Packer} makes, and {@code Lists} has its {@link dev.varve.db.Lister} make the lists.
 */
@NullMarked
package dev.varve.db;

import org.jspecify.annotations.NullMarked;
