package dev.varve.query.budget;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.ScratchFile;
import java.util.ArrayList;
import java.util.List;

/** The open files of one query, which are closed however it ends. Thread-safe. */
public final class ScratchFiles implements AutoCloseable {
  private final Host host;
  private final List<ScratchFile> open = new ArrayList<>();
  private volatile boolean closed;

  ScratchFiles(Host host) {
    this.host = host;
  }

  public synchronized ScratchFile open() {
    checkOpen();
    open.add(host.scratchFile());
    return open.getLast();
  }

  /** Leaves the closing of some files to the caller. */
  public synchronized void forget(List<ScratchFile> files) {
    open.removeAll(files);
  }

  /** Stops a thread that is still working for a query that has ended. */
  void checkOpen() {
    if (closed) {
      throw new VarveException(ErrorCode.TIMEOUT, "the query was stopped");
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    open.forEach(ScratchFile::close);
  }
}
