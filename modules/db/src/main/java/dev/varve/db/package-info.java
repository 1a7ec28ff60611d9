/** The database value: runs plus novelty, cut at t. */
@NullMarked
package dev.varve.db;

import org.jspecify.annotations.NullMarked;
