/** Decides when the writing moves to another transactor. */
@NullMarked
package dev.varve.transactor.failover;

import org.jspecify.annotations.NullMarked;
