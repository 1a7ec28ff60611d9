/** Reads a query and its rules. */
@NullMarked
package dev.varve.query.parse;

import org.jspecify.annotations.NullMarked;
