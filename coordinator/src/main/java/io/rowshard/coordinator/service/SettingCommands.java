package io.rowshard.coordinator.service;

import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.protocol.Feature;
import io.rowshard.protocol.config.ClusterSetting;
import io.rowshard.protocol.config.ClusterSettings;
import io.rowshard.protocol.proto.AdminRequest.ChangeSettings;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import java.util.HashMap;
import java.util.Map;

/** Changes the cluster's settings. */
final class SettingCommands {
  private SettingCommands() {}

  /** Applies all of {@code change}, or nothing if a name or a value is invalid. */
  static void changeSettings(Metadata metadata, ChangeSettings change, long baseVersion)
      throws RpcException {
    metadata.getClusterVersion().checkEnabled(Feature.CLUSTER_SETTINGS);
    if (baseVersion < metadata.getSettingsVersion()) {
      // A delayed attempt must not undo a later command. Its client, if it still waits, retries.
      throw new RpcException(
          Code.UNAVAILABLE, "the settings have changed since map_version=" + baseVersion);
    }
    Map<String, String> texts = new HashMap<>(metadata.getSettings().getTexts());
    ClusterSettings settings;
    try {
      for (String name : change.getUnsetNamesList()) {
        texts.remove(ClusterSetting.getByName(name).name());
      }
      texts.putAll(change.getValuesMap());
      settings = new ClusterSettings(texts);
    } catch (IllegalArgumentException e) {
      throw new RpcException(Code.INVALID_ARGUMENT, String.valueOf(e.getMessage()), e);
    }
    metadata.setSettings(settings);
  }
}
