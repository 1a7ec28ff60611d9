/**
 * What lets an auditor or an operator trust what is stored.
 *
 * <p>The {@link dev.varve.audit.Notary} signs checkpoints. The {@link dev.varve.audit.Verifier}
 * checks a {@link dev.varve.audit.DatabaseSource}: running nodes, the folders of stopped ones, or a
 * backup. {@link dev.varve.audit.Backup} copies a source, and {@link dev.varve.audit.Restore} fills
 * a new cluster from the copy. All of it blocks, and takes time, threads and disks from its caller.
 */
@NullMarked
package dev.varve.audit;

import org.jspecify.annotations.NullMarked;
