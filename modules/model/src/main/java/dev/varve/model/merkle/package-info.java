/**
 * The Merkle tree of RFC 9162 (section 2.1) with SHA-256. Leaf i is the frame of transaction i + 1.
 *
 * <p>{@link dev.varve.model.merkle.Frontier} grows the tree. {@link dev.varve.model.merkle.Proofs}
 * says which hashes make up a proof, and checks one. A {@link dev.varve.model.merkle.Checkpoint} is
 * a signed root. Nothing here does any I/O.
 */
@NullMarked
package dev.varve.model.merkle;

import org.jspecify.annotations.NullMarked;
