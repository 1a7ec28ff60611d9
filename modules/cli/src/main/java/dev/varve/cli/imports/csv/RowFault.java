package dev.varve.cli.imports.csv;

import dev.varve.api.ImportItem;
import dev.varve.model.ErrorCode;
import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;

/** What is wrong with one row. It can take a transaction's place, so that a dry run goes on. */
final class RowFault extends RuntimeException implements ImportItem {
  private static final long serialVersionUID = 1;

  final String place;

  RowFault(String file, long line, String problem) {
    super(problem, null, false, false);
    this.place = place(file, line);
  }

  static String place(String file, long line) {
    return file + ", line " + line;
  }

  @Override
  public TxRequest request() {
    throw refusal();
  }

  VarveException refusal() {
    return new VarveException(ErrorCode.INVALID, String.valueOf(getMessage()), this);
  }

  @Override
  public String place(long number) {
    return place;
  }
}
