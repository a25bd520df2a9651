package io.rowshard.coordinator.service;

import io.rowshard.coordinator.CoordinatorConfig;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Server;
import io.rowshard.protocol.proto.ExpiredCertificate;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.rpc.ClusterNetwork;
import io.rowshard.runtime.Address;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Finds the nodes whose certificates have expired. Their open connections still work, so they seem
 * healthy, but nobody can open another.
 */
final class CertificateReport {
  private CertificateReport() {}

  static List<ExpiredCertificate> listExpiredCertificates(
      CoordinatorConfig config, ClusterNetwork network, Metadata metadata, long nowMillis) {
    Map<String, OptionalLong> expiriesByAddress = new LinkedHashMap<>();
    for (Address address : config.coordinators()) {
      expiriesByAddress.put(address.toString(), network.getPeerCertificateExpiryMillis(address));
    }
    expiriesByAddress.put(config.getAddress().toString(), network.getCertificateExpiryMillis());
    for (Server server : metadata.getServers()) {
      if (server.info.getState() != ServerInfo.State.DECOMMISSIONED) {
        expiriesByAddress.put(
            server.info.getClientAddress(),
            network.getPeerCertificateExpiryMillis(Address.parse(server.info.getPeerAddress())));
      }
    }
    return expiriesByAddress.entrySet().stream()
        .filter(entry -> entry.getValue().orElse(Long.MAX_VALUE) < nowMillis)
        .map(
            entry ->
                ExpiredCertificate.newBuilder()
                    .setAddress(entry.getKey())
                    .setExpiryMillis(entry.getValue().orElseThrow())
                    .build())
        .toList();
  }
}
