/**
 * Fills a transactor's cache of current values before requests need it, and keeps a standby's warm.
 */
@NullMarked
package dev.varve.transactor.warmup;

import org.jspecify.annotations.NullMarked;
