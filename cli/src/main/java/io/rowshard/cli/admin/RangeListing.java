package io.rowshard.cli.admin;

import io.rowshard.cli.data.ByteEncoding;
import io.rowshard.cli.data.Output;
import io.rowshard.client.Admin;
import io.rowshard.client.RangeDescription;
import io.rowshard.client.RangeLocation;
import io.rowshard.protocol.proto.ServerStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Prints ranges for {@code range list} and {@code range locate}. */
final class RangeListing {
  private static final List<String> HEADER =
      List.of("START KEY", "END KEY", "SERVER", "RACK", "ID", "ROWS/S", "STORED");
  private static final int LOCATION_COLUMN_COUNT = 3;

  /** One range in both output formats. */
  private record Line(List<Object> cells, Map<String, @Nullable Object> json) {
    void addField(String name, @Nullable Object value, Object cell) {
      json.put(name, value);
      cells.add(cell);
    }
  }

  @Option(
      names = "--details",
      description = "Adds each range's rack, ID, write rate and size. Needs role admin.")
  private boolean hasDetails;

  void printRanges(
      AdminOptions options, ByteEncoding encoding, String table, Predicate<RangeLocation> filter) {
    List<Line> lines =
        options.query(
            admin ->
                hasDetails
                    ? listDetails(admin, encoding, table, filter)
                    : admin.listRanges(table).stream()
                        .filter(filter)
                        .map(range -> formatLocation(range, encoding))
                        .toList());
    options.output.printTable(
        hasDetails ? HEADER : HEADER.subList(0, LOCATION_COLUMN_COUNT),
        lines.stream().map(Line::cells).toList(),
        lines.stream().map(Line::json).toList());
  }

  private static List<Line> listDetails(
      Admin admin, ByteEncoding encoding, String table, Predicate<RangeLocation> filter) {
    Map<String, String> racksByAddress = new HashMap<>();
    for (ServerStatus server : admin.getClusterStatus().getServersList()) {
      racksByAddress.put(server.getServer().getClientAddress(), server.getServer().getRack());
    }
    List<Line> lines = new ArrayList<>();
    for (RangeDescription range : admin.describeRanges(table)) {
      if (filter.test(range.location())) {
        String rack = racksByAddress.getOrDefault(range.location().serverAddress(), "");
        Line line = formatLocation(range.location(), encoding);
        line.addField("rack", rack, rack.isEmpty() ? "-" : rack);
        line.addField("id", range.id(), range.id());
        line.addField(
            "rows_per_second",
            Math.round(range.rowsPerSecond()),
            Output.formatMeasurement(range.rowsPerSecond()));
        line.addField("stored_bytes", range.storedBytes(), Output.formatBytes(range.storedBytes()));
        lines.add(line);
      }
    }
    return lines;
  }

  private static Line formatLocation(RangeLocation range, ByteEncoding encoding) {
    Line line = new Line(new ArrayList<>(), Output.createObject());
    line.addField(
        "start_key",
        encoding.toJson(range.startKey()),
        range.startKey().length == 0 ? "(first)" : encoding.formatForDisplay(range.startKey()));
    line.addField(
        "end_key",
        encoding.toJson(range.endKey()),
        range.endKey().length == 0 ? "(last)" : encoding.formatForDisplay(range.endKey()));
    line.addField(
        "server",
        range.serverAddress(),
        Objects.requireNonNullElse(range.serverAddress(), "(unassigned)"));
    return line;
  }
}
