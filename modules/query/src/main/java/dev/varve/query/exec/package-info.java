/** Plans the clauses of a query, and runs them. */
@NullMarked
package dev.varve.query.exec;

import org.jspecify.annotations.NullMarked;
