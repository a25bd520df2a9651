package io.rowshard.client.internal;

import com.google.common.reflect.Reflection;
import io.rowshard.client.Increment;
import io.rowshard.client.ReadOptions;
import io.rowshard.client.WriteResult;
import io.rowshard.client.WriteStatus;
import io.rowshard.client.internal.write.MutationEncoder;
import io.rowshard.protocol.Keys;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.client.WriteOutcome;
import io.rowshard.protocol.proto.GetMapResponse;
import io.rowshard.protocol.proto.MapUpdate;
import io.rowshard.protocol.proto.RangeRoute;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.proto.TableOptions;
import io.rowshard.runtime.NettyRuntime;
import io.rowshard.runtime.TaskNesting;

/**
 * Runs the expensive class initializers of the first write, connection and flush in advance. A
 * class whose initializer throws {@link OutOfMemoryError} is unusable until the process ends, so
 * they must not run while a write is pending.
 */
public final class ClassInitializer {
  private ClassInitializer() {}

  /** Must be called on an I/O thread, whose memory arena it uses. Only the first call is slow. */
  public static void initializeClasses() {
    Reflection.initialize(
        Methods.class,
        MapUpdate.class,
        TableInfo.class,
        TableOptions.class,
        ServerInfo.class,
        RangeRoute.class,
        WriteOutcome.class,
        WriteResult.class,
        WriteStatus.class,
        Keys.class,
        ReadOptions.class);
    var unusedMap = GetMapResponse.newBuilder().putAgeNanosByTableId(1, 1).build().toByteArray();
    Increment increment = new Increment("t", new byte[1]).add("c", 1);
    var unusedWrite = MutationEncoder.encode(increment);
    long unusedFingerprint = MutationFingerprint.computeFingerprint(increment);
    int unusedDepth = TaskNesting.countNestedTasks();
    NettyRuntime.initializeNetworkClasses();
  }
}
