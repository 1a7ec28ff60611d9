package dev.varve.oracle.load;

import org.jspecify.annotations.Nullable;

/**
 * A fact that a claim's history must show. Entity ids are the database's choice, so a row has none.
 *
 * @param value null for a ref
 */
public record Row(String attribute, @Nullable Object value, boolean added) {}
