/** A benchmark of one segment node alone. */
@NullMarked
package dev.varve.bench.segments;

import org.jspecify.annotations.NullMarked;
