/**
 * The {@code varve} command. Each subcommand is a class, listed in {@link dev.varve.cli.Main}.
 * Results go to standard output, and progress and errors to standard error. A command that needs
 * its own JVM flags gets a file {@code conf/<command>.options}.
 */
@NullMarked
package dev.varve.cli;

import org.jspecify.annotations.NullMarked;
