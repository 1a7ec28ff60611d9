/** The keys that have been refused: the newest in refs, and the rest in tables. */
@NullMarked
package dev.varve.transactor.refusals;

import org.jspecify.annotations.NullMarked;
