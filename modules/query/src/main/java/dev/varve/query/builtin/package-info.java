/** The functions that a query may call. */
@NullMarked
package dev.varve.query.builtin;

import org.jspecify.annotations.NullMarked;
