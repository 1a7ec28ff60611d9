/** The node that stores, scrubs and repairs segments. */
@NullMarked
package dev.varve.segments;

import org.jspecify.annotations.NullMarked;
