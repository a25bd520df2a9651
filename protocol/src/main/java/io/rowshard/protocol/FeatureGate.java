package io.rowshard.protocol;

import io.rowshard.protocol.rpc.RpcException;

/** Tells which features a node may produce. An enabled feature is never disabled again. */
public interface FeatureGate {
  boolean isEnabled(Feature feature);

  /** Refuses a request that needs {@code feature} before the upgrade is finalized. */
  default void checkEnabled(Feature feature) throws RpcException {
    if (!isEnabled(feature)) {
      throw new RpcException(
          RpcException.Code.UNSUPPORTED,
          "%s needs cluster version %d; upgrade all nodes, then run 'rowshard upgrade finalize'"
              .formatted(feature, feature.getFirstVersion().getNumber()));
    }
  }
}
