/** Measures the replicated log by itself, on real sockets and disks. */
@NullMarked
package dev.varve.bench.log;

import org.jspecify.annotations.NullMarked;
