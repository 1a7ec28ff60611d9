/**
 * What lets an auditor or an operator trust what is stored.
 *
 * <p>The {@link dev.varve.audit.notary.Notary} signs checkpoints. The {@link
 * dev.varve.audit.verify.Verifier} checks a {@link dev.varve.audit.source.DatabaseSource}: running
 * nodes, the folders of stopped ones, or a backup. {@link dev.varve.audit.backup.Backup} copies a
 * source, and {@link dev.varve.audit.restore.Restore} fills a new cluster from the copy. All of it
 * blocks, and takes time, threads and disks from its caller.
 */
@NullMarked
package dev.varve.audit;

import org.jspecify.annotations.NullMarked;
