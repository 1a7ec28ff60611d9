/** The import command, and the files that it reads. */
@NullMarked
package dev.varve.cli.imports;

import org.jspecify.annotations.NullMarked;
