/**
 * Writes a database, or what has changed in it, as Parquet tables.
 *
 * <p>{@code Tables} gives each attribute a column. {@code EntityRanges} cuts EAVT into ranges, and
 * threads stream those through a {@code RowWriter} each. {@code ExtractFolder} shows the files only
 * once all are durable.
 */
@NullMarked
package dev.varve.extract;

import org.jspecify.annotations.NullMarked;
