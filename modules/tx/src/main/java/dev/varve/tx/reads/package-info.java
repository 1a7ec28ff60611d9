/**
 * The only way from a writer's rules and functions to its database, which keeps the serial stage
 * from loading or scanning.
 *
 * <p>Each run of them is a {@link dev.varve.tx.reads.Reading}. Beside the serial stage it reads
 * whatever it needs, and its request keeps the {@link dev.varve.tx.reads.Answers}. In the serial
 * stage it has those, brought up to date from novelty, and a few short reads of what is cached. For
 * anything else it gives up, and the request is prepared again.
 */
@NullMarked
package dev.varve.tx.reads;

import org.jspecify.annotations.NullMarked;
