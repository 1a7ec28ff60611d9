/** Fills a new cluster from a backup, or forks a database in its place. */
@NullMarked
package dev.varve.audit.restore;

import org.jspecify.annotations.NullMarked;
