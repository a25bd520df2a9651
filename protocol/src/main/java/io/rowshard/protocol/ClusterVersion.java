package io.rowshard.protocol;

/**
 * The formats and rules that all nodes of a cluster use. The metadata holds it, and only the
 * finalization of an upgrade raises it. A release supports every version up to its own.
 */
public enum ClusterVersion implements FeatureGate {
  /** Release 0.2.0 reads everything that the cluster stores. */
  V1,
  /** Release 0.3.0 reads everything that the cluster stores. */
  V2,
  /** The formats of release 0.4.0. */
  V3;

  /** The version of a new cluster, and the highest that this release supports. */
  public static final ClusterVersion LATEST = V3;

  /**
   * Converts a field of a message or record. Release 0.2.0 sets none, so 0 means {@link #V1}. A
   * later release's number means {@link #LATEST}, the highest that both support.
   */
  public static ClusterVersion fromNumber(int number) {
    return number <= 1 ? V1 : number == 2 ? V2 : V3;
  }

  public int getNumber() {
    return switch (this) {
      case V1 -> 1;
      case V2 -> 2;
      case V3 -> 3;
    };
  }

  public boolean isAtLeast(ClusterVersion other) {
    return compareTo(other) >= 0;
  }

  @Override
  public boolean isEnabled(Feature feature) {
    return isAtLeast(feature.getFirstVersion());
  }
}
