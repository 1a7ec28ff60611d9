/** Rows of variables, and sorting any number of them in bounded memory. */
@NullMarked
package dev.varve.query.rows;

import org.jspecify.annotations.NullMarked;
