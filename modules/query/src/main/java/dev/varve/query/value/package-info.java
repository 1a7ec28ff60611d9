/** The values that a query can hold: their types, order and arithmetic. */
@NullMarked
package dev.varve.query.value;

import org.jspecify.annotations.NullMarked;
