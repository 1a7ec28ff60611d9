/** Bounds on what a node keeps and how fast it works: a cache, a rate limit and a semaphore. */
@NullMarked
package dev.varve.runtime.flow;

import org.jspecify.annotations.NullMarked;
