package io.rowshard.node;

import io.rowshard.protocol.config.ClusterSetting;
import io.rowshard.protocol.config.ClusterSettings;
import io.rowshard.protocol.rpc.AuditLog;
import java.util.function.Supplier;
import org.slf4j.ILoggerFactory;
import org.slf4j.Logger;
import org.slf4j.simple.SimpleLogger;
import org.slf4j.simple.SimpleLoggerFactory;
import org.slf4j.simple.SimpleServiceProvider;

/** The log of a node, whose level follows the cluster's {@code log-level} while that is set. */
public final class NodeLogProvider extends SimpleServiceProvider {
  private static volatile Supplier<ClusterSettings> settingsSource = () -> ClusterSettings.NONE;

  private final ILoggerFactory loggerFactory =
      new SimpleLoggerFactory() {
        @Override
        protected Logger createLogger(String name) {
          // The line that reports the start, and the audit log, appear at every level.
          boolean followsLevel =
              name.startsWith("io.rowshard.")
                  && !name.equals(NodeLauncher.class.getName())
                  && !name.equals(AuditLog.class.getName());
          return followsLevel ? new ClusterLevelLogger(name) : super.createLogger(name);
        }
      };

  /** {@code source} must be thread-safe. */
  static void followSettings(Supplier<ClusterSettings> source) {
    settingsSource = source;
  }

  @Override
  public ILoggerFactory getLoggerFactory() {
    return loggerFactory;
  }

  private static final class ClusterLevelLogger extends SimpleLogger {
    private static final long serialVersionUID = 1;

    ClusterLevelLogger(String name) {
      super(name);
    }

    @Override
    protected boolean isLevelEnabled(int level) {
      return switch (settingsSource.get().getValue(ClusterSetting.LOG_LEVEL, "")) {
        case "error" -> level >= LOG_LEVEL_ERROR;
        case "warn" -> level >= LOG_LEVEL_WARN;
        case "info" -> level >= LOG_LEVEL_INFO;
        case "debug" -> level >= LOG_LEVEL_DEBUG;
        default -> super.isLevelEnabled(level);
      };
    }
  }
}
