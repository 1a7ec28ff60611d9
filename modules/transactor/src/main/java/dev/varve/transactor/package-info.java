/** The single writer and its standby. */
@NullMarked
package dev.varve.transactor;

import org.jspecify.annotations.NullMarked;
