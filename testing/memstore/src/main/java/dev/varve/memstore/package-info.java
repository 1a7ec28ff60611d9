/**
 * The storage interfaces in memory, for tests. All are thread-safe and answer at once, on the
 * caller's thread.
 */
@NullMarked
package dev.varve.memstore;

import org.jspecify.annotations.NullMarked;
