/**
 * Has a total take each of its values exactly once, or be refused. {@code Trace} finds where a
 * value comes from, and {@code Totals} says what the text lacks and what each run has to check.
 */
@NullMarked
package dev.varve.query.totals;

import org.jspecify.annotations.NullMarked;
