/** Benchmarks of the Datalog engine in one process, over real runs that are kept in memory. */
@NullMarked
package dev.varve.bench.query;

import org.jspecify.annotations.NullMarked;
