package dev.varve.runtime;

import java.util.Locale;

/** What a node, or whoever holds its credentials, is for. */
public enum Role {
  STORAGE,
  TRANSACTOR,
  INDEXER,
  RELAY,
  PEER,
  /** An operator's command, which may call everything. */
  ADMIN;

  /** Returns the name used in files and replies, such as {@code storage}. */
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
