/** Groups, aggregates, orders and pages the rows that satisfy a query. */
@NullMarked
package dev.varve.query.result;

import org.jspecify.annotations.NullMarked;
