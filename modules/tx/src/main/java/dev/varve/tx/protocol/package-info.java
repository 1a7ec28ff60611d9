/** The calls by which peers send transactions to the writer. */
@NullMarked
package dev.varve.tx.protocol;

import org.jspecify.annotations.NullMarked;
