/** The commands that read and write facts. */
@NullMarked
package dev.varve.cli.data;

import org.jspecify.annotations.NullMarked;
