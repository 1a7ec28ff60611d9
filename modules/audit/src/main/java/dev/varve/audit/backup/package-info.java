/** Makes backups, and keeps them up to date. */
@NullMarked
package dev.varve.audit.backup;

import org.jspecify.annotations.NullMarked;
