package io.rowshard.cli.admin;

import io.rowshard.protocol.proto.BackupLocation;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Names a backup. */
final class BackupArguments {
  @Parameters(index = "0", paramLabel = "SNAPSHOT")
  String snapshot = "";

  @Parameters(
      index = "1",
      paramLabel = "LOCATION",
      description = LocationOptions.LOCATION_DESCRIPTION)
  String location = "";

  @Mixin LocationOptions options = new LocationOptions();

  BackupLocation parseLocation() {
    return options.parseLocation(location);
  }
}
