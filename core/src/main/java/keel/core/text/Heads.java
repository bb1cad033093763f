package keel.core.text;

import keel.core.state.Node;

/** The concurrent versions of a text, numbered from the latest to the earliest. */
public interface Heads {
  int size();

  long getTimestamp(int head);

  /** Returns the change {@code id} of the text of {@code family}. */
  Change getChange(Node family, long id);
}
