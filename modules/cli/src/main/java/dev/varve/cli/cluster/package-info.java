/** The commands that make, inspect and change a cluster. */
@NullMarked
package dev.varve.cli.cluster;

import org.jspecify.annotations.NullMarked;
