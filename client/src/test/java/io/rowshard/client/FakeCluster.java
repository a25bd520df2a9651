package io.rowshard.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.rowshard.protocol.client.CellCursor;
import io.rowshard.protocol.client.MutationType;
import io.rowshard.protocol.client.MutationView;
import io.rowshard.protocol.client.WriteBatch;
import io.rowshard.protocol.client.WriteOutcome;
import io.rowshard.protocol.cluster.ClusterMap;
import io.rowshard.protocol.proto.MapUpdate;
import io.rowshard.protocol.proto.RangeRoute;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.NettyRuntime;
import io.rowshard.runtime.Network;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The map and the data behind a set of {@link FakeServer}s. It deduplicates, acknowledges and
 * resolves as the protocol says, without a log, so a client that breaks a rule gets a wrong result.
 */
final class FakeCluster {
  @SuppressWarnings("ArrayRecordComponent") // Answers are not compared.
  record Answer(long sequence, WriteOutcome outcome, byte[] payload) {}

  private static final class Session {
    long highestSequence;
    final TreeMap<Long, Answer> answers = new TreeMap<>();
  }

  private static final class Range {
    RangeRoute route;
    final Map<Long, Session> sessions = new HashMap<>();
  }

  final ClusterMap map = new ClusterMap();
  final List<FakeServer> servers = new ArrayList<>();
  private final Map<String, TableInfo> tables = new HashMap<>();
  private final Map<Long, Range> ranges = new TreeMap<>();
  private final Map<Integer, NavigableMap<byte[], SortedMap<byte[], byte[]>>> rowsByTableId =
      new HashMap<>();
  final Set<String> deniedTables = new HashSet<>();
  private long version;
  private int lastId;

  FakeServer addServer(EventLoop loop, Network network, Address address) {
    FakeServer server = new FakeServer(this, servers.size() + 1, loop, network, address);
    servers.add(server);
    publish(MapUpdate.newBuilder().addServers(describeServer(server, true)));
    return server;
  }

  /** Starts one server with table "t" on a real socket, and returns its address. */
  String startOnLoopback(NettyRuntime runtime, String... splitKeys) throws IOException {
    Address address;
    try (ServerSocket probe = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = new Address("127.0.0.1", probe.getLocalPort());
    }
    return runtime.call(
        () -> {
          addServer(runtime.getEventLoop(), runtime.createNetwork(), address);
          createTable("t", splitKeys);
          return address.toString();
        });
  }

  /** Creates a table whose range {@code i} is on server {@code i}, modulo the server count. */
  void createTable(String name, String... splitKeys) {
    TableInfo table =
        TableInfo.newBuilder().setTableId(++lastId).setName(name).setMapVersion(++version).build();
    tables.put(name, table);
    rowsByTableId.put(table.getTableId(), new TreeMap<>(Arrays::compareUnsigned));
    MapUpdate.Builder update = MapUpdate.newBuilder().addTables(table);
    for (int i = 0; i <= splitKeys.length; i++) {
      ByteString startKey = ByteString.copyFromUtf8(i == 0 ? "" : splitKeys[i - 1]);
      update.addRoutes(addRange(table.getTableId(), startKey, i % servers.size() + 1).route);
    }
    publish(update);
  }

  void dropTable(String name) {
    TableInfo table = tables.remove(name);
    ranges.values().removeIf(range -> range.route.getTableId() == table.getTableId());
    publish(
        MapUpdate.newBuilder()
            .addTables(table.toBuilder().setDropped(true).setMapVersion(++version)));
  }

  /** Assigns the range that holds {@code key}; {@code serverId} 0 leaves it unassigned. */
  void moveRange(String table, String key, int serverId) {
    publish(MapUpdate.newBuilder().addRoutes(assign(findRange(table, key), serverId)));
  }

  /** Marks a server dead and spreads its ranges over the others, in one update. */
  void failOver(FakeServer dead) {
    failOver(List.of(dead));
  }

  void failOver(List<FakeServer> deadServers) {
    MapUpdate.Builder update = MapUpdate.newBuilder();
    deadServers.forEach(dead -> update.addServers(describeServer(dead, false)));
    List<FakeServer> survivors =
        servers.stream().filter(server -> !deadServers.contains(server)).toList();
    for (Range range : ranges.values()) {
      if (deadServers.stream().anyMatch(dead -> dead.id == range.route.getServerId())) {
        update.addRoutes(
            assign(range, survivors.get(update.getRoutesCount() % survivors.size()).id));
      }
    }
    publish(update);
  }

  /** Splits a range at {@code key}; the upper half goes to {@code serverId}. */
  void splitRange(String table, String key, int serverId) {
    Range parent = findRange(table, key);
    RangeRoute route = parent.route;
    if (route.getStartKey().toStringUtf8().equals(key)) {
      return;
    }
    ranges.remove(route.getRangeId());
    MapUpdate.Builder update = MapUpdate.newBuilder();
    for (Range child :
        List.of(
            addRange(route.getTableId(), route.getStartKey(), route.getServerId()),
            addRange(route.getTableId(), ByteString.copyFromUtf8(key), serverId))) {
      parent.sessions.forEach(
          (id, session) -> {
            Session copy = new Session();
            copy.highestSequence = session.highestSequence;
            copy.answers.putAll(session.answers);
            child.sessions.put(id, copy);
          });
      update.addRoutes(child.route);
    }
    publish(update);
  }

  /** Returns a cell's value, or null. */
  byte[] getCell(String table, String key, String column) {
    SortedMap<byte[], byte[]> row =
        rowsByTableId.get(tables.get(table).getTableId()).get(key.getBytes(UTF_8));
    return row == null ? null : row.get(column.getBytes(UTF_8));
  }

  boolean isOwner(int serverId, long rangeId, int epoch) {
    Range range = ranges.get(rangeId);
    return range != null
        && range.route.getServerId() == serverId
        && range.route.getEpoch() == epoch;
  }

  /** Returns the rows of a range. */
  NavigableMap<byte[], SortedMap<byte[], byte[]>> getRows(long rangeId) {
    RangeRoute route = ranges.get(rangeId).route;
    var rows =
        rowsByTableId.get(route.getTableId()).tailMap(route.getStartKey().toByteArray(), true);
    return ranges.values().stream()
        .map(range -> range.route)
        .filter(other -> other.getTableId() == route.getTableId())
        .map(other -> other.getStartKey().toByteArray())
        .filter(key -> Arrays.compareUnsigned(key, route.getStartKey().toByteArray()) > 0)
        .min(Arrays::compareUnsigned)
        .map(endKey -> rows.headMap(endKey, false))
        .orElse(rows);
  }

  /** Discards the outcomes that {@code batch} acknowledges. */
  void acknowledge(long sessionId, WriteBatch batch) {
    long firstSequence = batch.peek(new MutationView()).getSequence();
    getSession(sessionId, batch)
        .answers
        .headMap(firstSequence)
        .keySet()
        .removeIf(sequence -> Arrays.binarySearch(batch.getUnknownSequences(), sequence) < 0);
  }

  Answer apply(long sessionId, WriteBatch batch, MutationView mutation) {
    Session session = getSession(sessionId, batch);
    long sequence = mutation.getSequence();
    if (sequence > session.highestSequence) {
      session.highestSequence = sequence;
      assertThat(mutation.findViolation()).isNull();
      session.answers.put(sequence, execute(session, batch.getRangeId(), mutation));
    }
    return session.answers.getOrDefault(
        sequence, new Answer(sequence, WriteOutcome.SAVED, new byte[0]));
  }

  private Answer execute(Session session, long rangeId, MutationView mutation) {
    ByteBuf buffer = mutation.getBuffer();
    long sequence = mutation.getSequence();
    CellCursor cells = mutation.openCells();
    if (mutation.getType() == MutationType.RESOLVE) {
      cells.next();
      Answer original = session.answers.get(buffer.getLong(cells.getValueOffset()));
      return new Answer(
          sequence, original == null ? WriteOutcome.REJECTED : original.outcome(), new byte[0]);
    }
    byte[] key = ByteBufUtil.getBytes(buffer, mutation.getKeyOffset(), mutation.getKeyLength());
    // The view of the range throws if the client sent the key to another range.
    var row =
        getRows(rangeId).computeIfAbsent(key, unused -> new TreeMap<>(Arrays::compareUnsigned));
    if (mutation.getCellsLength() == 0) {
      row.clear();
    }
    byte[] payload = new byte[0];
    while (cells.next()) {
      byte[] column = ByteBufUtil.getBytes(buffer, cells.getNameOffset(), cells.getNameLength());
      byte[] operand = ByteBufUtil.getBytes(buffer, cells.getValueOffset(), cells.getValueLength());
      switch (mutation.getType()) {
        case PUT -> row.put(column, operand);
        case APPEND -> row.merge(column, operand, Bytes::concat);
        case INCREMENT -> {
          byte[] current = row.getOrDefault(column, new byte[Long.BYTES]);
          if (current.length != Long.BYTES) {
            return new Answer(sequence, WriteOutcome.REJECTED, "not a counter".getBytes(UTF_8));
          }
          row.put(
              column,
              Longs.toByteArray(Longs.fromByteArray(current) + Longs.fromByteArray(operand)));
          payload = Bytes.concat(payload, row.get(column));
        }
        default -> row.remove(column);
      }
    }
    return new Answer(sequence, WriteOutcome.SAVED, payload);
  }

  private Session getSession(long sessionId, WriteBatch batch) {
    return ranges.get(batch.getRangeId()).sessions.computeIfAbsent(sessionId, id -> new Session());
  }

  private Range findRange(String table, String key) {
    return ranges.values().stream()
        .filter(range -> range.route.getTableId() == tables.get(table).getTableId())
        .filter(range -> range.route.getStartKey().toStringUtf8().compareTo(key) <= 0)
        .max(Comparator.comparing(range -> range.route.getStartKey().toStringUtf8()))
        .orElseThrow();
  }

  private Range addRange(int tableId, ByteString startKey, int serverId) {
    Range range = new Range();
    range.route =
        RangeRoute.newBuilder()
            .setTableId(tableId)
            .setStartKey(startKey)
            .setRangeId(++lastId)
            .build();
    ranges.put(range.route.getRangeId(), range);
    assign(range, serverId);
    return range;
  }

  private RangeRoute assign(Range range, int serverId) {
    range.route =
        range.route.toBuilder()
            .setServerId(serverId)
            .setEpoch(range.route.getEpoch() + 1)
            .setMapVersion(++version)
            .build();
    return range.route;
  }

  private ServerInfo describeServer(FakeServer server, boolean isLive) {
    return ServerInfo.newBuilder()
        .setServerId(server.id)
        .setClientAddress(server.address.toString())
        .setLive(isLive)
        .setMapVersion(++version)
        .build();
  }

  private void publish(MapUpdate.Builder update) {
    map.apply(update.setVersion(version).setComplete(true).build());
    servers.forEach(FakeServer::finishLongPolls);
  }
}
