package dev.varve.feed;

/** The transactor whose commits a feed carries. */
public record FeedWriter(String name, long epoch) {}
