/**
 * Segments as clients and nodes both see them: the file format ({@link
 * dev.varve.storage.segment.SegmentFile}), who keeps what ({@link
 * dev.varve.storage.segment.Keepers}), the calls ({@link
 * dev.varve.storage.segment.SegmentProtocol}) and the client that makes them ({@link
 * dev.varve.storage.segment.SegmentClient}).
 */
@NullMarked
package dev.varve.storage.segment;

import org.jspecify.annotations.NullMarked;
