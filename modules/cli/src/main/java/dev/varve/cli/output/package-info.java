/** What a command prints and logs. */
@NullMarked
package dev.varve.cli.output;

import org.jspecify.annotations.NullMarked;
