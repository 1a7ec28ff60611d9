/** Makes backups, keeps them up to date and reads them. */
@NullMarked
package dev.varve.audit.backup;

import org.jspecify.annotations.NullMarked;
