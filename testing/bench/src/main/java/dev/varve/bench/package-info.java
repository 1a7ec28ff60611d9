/** The open-loop driver and the benchmarks. */
@NullMarked
package dev.varve.bench;

import org.jspecify.annotations.NullMarked;
