/** Runs: every datom of a stretch of the log, in all four orders, as immutable segments. */
@NullMarked
package dev.varve.index.run;

import org.jspecify.annotations.NullMarked;
