/** A cluster's directory and the files in it. */
@NullMarked
package dev.varve.cli.directory;

import org.jspecify.annotations.NullMarked;
