package io.rowshard.hbase;

import com.google.common.collect.Maps;
import io.rowshard.protocol.proto.ServerStatus;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.hbase.ServerMetrics;
import org.apache.hadoop.hbase.ServerName;

/**
 * The supported methods of HBase's {@code ClusterMetrics}. The master is the active coordinator.
 */
record ClusterSummary(io.rowshard.protocol.proto.ClusterStatus status) {
  public String getClusterId() {
    return status.getClusterId();
  }

  public ServerName getMasterName() {
    return toServerName(status.getActiveCoordinatorAddress());
  }

  public List<ServerName> getBackupMasterNames() {
    return status.getCoordinatorAddressesList().stream()
        .filter(address -> !address.equals(status.getActiveCoordinatorAddress()))
        .map(ClusterSummary::toServerName)
        .toList();
  }

  public List<ServerName> getServersName() {
    return listServers(/* isLive= */ true);
  }

  public List<ServerName> getDeadServerNames() {
    return listServers(/* isLive= */ false);
  }

  public Map<ServerName, ServerMetrics> getLiveServerMetrics() {
    return Maps.toMap(
        getServersName(),
        name -> PartialImplementation.create(ServerMetrics.class, new ServerSummary(name)));
  }

  public int getRegionCount() {
    return status.getRangeCount();
  }

  private List<ServerName> listServers(boolean isLive) {
    return status.getServersList().stream()
        .map(ServerStatus::getServer)
        .filter(server -> server.getLive() == isLive)
        .map(server -> toServerName(server.getClientAddress()))
        .toList();
  }

  private static ServerName toServerName(String address) {
    return ServerName.valueOf(address, ServerName.NON_STARTCODE);
  }

  /** The supported method of HBase's {@code ServerMetrics}. */
  record ServerSummary(ServerName name) {
    public ServerName getServerName() {
      return name;
    }
  }
}
