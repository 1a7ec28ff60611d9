/** Streams the runs and the novelty, for reads that no cached history answers. */
@NullMarked
package dev.varve.db.scan;

import org.jspecify.annotations.NullMarked;
