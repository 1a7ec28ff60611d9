/**
 * Runs: every datom of a stretch of the log, in all four orders, as immutable segments.
 *
 * <p>This package has the types that the rest of Varve handles, such as {@link
 * dev.varve.index.run.Runs}, which reads several runs as one. {@link dev.varve.index.run.format}
 * says how a run is stored, {@link dev.varve.index.run.write} makes one, {@link
 * dev.varve.index.run.read} opens and reads it with the help of {@link dev.varve.index.run.cache},
 * and {@link dev.varve.index.run.verify} checks it.
 *
 * <p>Datoms move between them as {@code DatomRows} under a {@code Cursor}, and become objects only
 * when they are returned.
 */
@NullMarked
package dev.varve.index.run;

import org.jspecify.annotations.NullMarked;
