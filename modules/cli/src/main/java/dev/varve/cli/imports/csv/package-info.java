/**
 * Turns CSV files into transactions. {@link Rows} cuts a file into cells, a {@link Table} knows
 * what its columns stand for, {@link Merge} gathers the rows of each transaction from all the
 * files, and a {@link RowGroup} makes their operations. On the first pass, {@link Quoting}, {@link
 * Doubts} and {@link Totals} gather the evidence that no single cell gives.
 *
 * <p>A transaction depends only on the files, the mapping and the attributes' definitions, and
 * never on saved facts. So a run that goes on after a crash makes the same ones.
 */
@NullMarked
package dev.varve.cli.imports.csv;

import org.jspecify.annotations.NullMarked;
