/** The commands of the sealing library. */
@NullMarked
package dev.varve.cli.seal;

import org.jspecify.annotations.NullMarked;
