/** Runs, roots and the sealed log. */
@NullMarked
package dev.varve.index;

import org.jspecify.annotations.NullMarked;
