/** The commands for tokens and certificates. */
@NullMarked
package dev.varve.cli.access;

import org.jspecify.annotations.NullMarked;
