package io.rowshard.protocol;

/**
 * The formats and rules that all nodes of a cluster use. The metadata holds it, and only the
 * finalization of an upgrade raises it. A release supports two consecutive versions.
 */
public enum ClusterVersion implements FeatureGate {
  /** Release 0.2.0 reads everything that the cluster stores. */
  V1,
  /** The formats of release 0.3.0. */
  V2;

  /** The version of a new cluster, and the highest that this release supports. */
  public static final ClusterVersion LATEST = V2;

  /**
   * Converts a field of a message or record. Release 0.2.0 sets none, so 0 means {@link #V1}. A
   * later release's number means {@link #LATEST}, the highest that both support.
   */
  public static ClusterVersion fromNumber(int number) {
    return number >= LATEST.getNumber() ? LATEST : V1;
  }

  public int getNumber() {
    return switch (this) {
      case V1 -> 1;
      case V2 -> 2;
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
