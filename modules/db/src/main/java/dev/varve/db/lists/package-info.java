/**
 * Reads across many families that fetch none of them whole, as a worklist needs.
 *
 * <p>{@code Sieves} tell from memory which families hold a common value, by {@code Holders} and
 * {@code Spans}. {@code Fields} fetches single values, and keeps them in {@code KnownValues}.
 */
@NullMarked
package dev.varve.db.lists;

import org.jspecify.annotations.NullMarked;
