/** The time, memory and files that a query may use. */
@NullMarked
package dev.varve.query.budget;

import org.jspecify.annotations.NullMarked;
