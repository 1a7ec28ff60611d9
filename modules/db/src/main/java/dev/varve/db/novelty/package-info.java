/**
 * The transactions that no run holds yet, in memory.
 *
 * <p>{@code Novelty} keeps their frames in {@code Chunk}s, with {@code Links} that find a key's
 * datoms by hash. {@code Views} sorts them when a scan first needs an order.
 */
@NullMarked
package dev.varve.db.novelty;

import org.jspecify.annotations.NullMarked;
