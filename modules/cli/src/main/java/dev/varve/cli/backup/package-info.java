/** The commands that back up, restore and verify a database. */
@NullMarked
package dev.varve.cli.backup;

import org.jspecify.annotations.NullMarked;
