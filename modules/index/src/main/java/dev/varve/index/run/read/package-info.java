/**
 * Opens runs and reads them.
 *
 * <p>{@link dev.varve.index.run.read.RunOpener} is the way in. {@code ReadPlan} picks the sections
 * that can hold an answer and merges a {@code BlockStream} from each. {@code Lookup} decides what a
 * short read brings into memory besides its own blocks.
 */
@NullMarked
package dev.varve.index.run.read;

import org.jspecify.annotations.NullMarked;
