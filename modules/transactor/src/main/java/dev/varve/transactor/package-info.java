/**
 * The single writer and its standby. A {@link dev.varve.transactor.Transactor} alternates between
 * following the feed and writing.
 */
@NullMarked
package dev.varve.transactor;

import org.jspecify.annotations.NullMarked;
