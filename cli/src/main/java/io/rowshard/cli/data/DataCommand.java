package io.rowshard.cli.data;

import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** A command on one table's rows. */
@Command(sortOptions = false, abbreviateSynopsis = true)
abstract class DataCommand implements Callable<Integer> {
  static final int EXIT_ROW_NOT_FOUND = 3;
  static final int EXIT_ROWS_REJECTED = 4;
  static final int EXIT_CONDITION_FAILED = 6;

  @Parameters(index = "0", paramLabel = "TABLE")
  String table = "";

  @Mixin KeyFormat keys = new KeyFormat();
  @Mixin CellFormat cells = new CellFormat();
  @Mixin Output output = new Output();
  @Mixin ClientOptions clientOptions = new ClientOptions();
}
