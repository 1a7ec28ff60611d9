package dev.varve.storage;

/**
 * One block of a segment, whose checksum has been checked. Storage knows only that its content lies
 * between two keys, both included, which compare as unsigned bytes. Blocks do not overlap, though
 * one's last key may be the next one's first.
 *
 * @param number its place in the segment, from 0
 */
public record Block(int number, byte[] firstKey, byte[] lastKey, byte[] payload) {}
