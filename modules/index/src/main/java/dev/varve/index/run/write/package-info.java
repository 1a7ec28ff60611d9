/**
 * Writes runs, from the log or from other runs.
 *
 * <p>{@link dev.varve.index.run.write.RunWriter} is the way in. {@code RunBuilder} merges {@code
 * RunInput}s into {@code SectionWriter}s, while {@code Audit} and {@code Census} watch what comes
 * out. {@code RunOutput} stores the segments, and {@code ReadBack} checks that a reader finds them.
 */
@NullMarked
package dev.varve.index.run.write;

import org.jspecify.annotations.NullMarked;
