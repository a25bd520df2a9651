package io.rowshard.testing.simulation;

import com.google.common.reflect.Reflection;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.rowshard.client.ClientConfig;
import io.rowshard.client.internal.CallbackDispatcher;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.client.internal.ClientTuning;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.proto.Handshake;
import io.rowshard.runtime.Connection;
import io.rowshard.runtime.Network;
import io.rowshard.simulator.SimulatedProcess;

/** Creates clients whose handshakes announce cluster version 1. */
final class OlderClient {
  private static final int TAG_OFFSET = Integer.BYTES + 1;
  private static final int HANDSHAKE_TAG = 255;

  private OlderClient() {}

  static ClientCore create(Scenario scenario) {
    SimulatedProcess process = scenario.simulation.addMachine("older-client").startProcess();
    Network network =
        Reflection.newProxy(
            Network.class,
            (proxy, method, arguments) -> {
              Object result = method.invoke(process.getNetwork(), arguments);
              return result instanceof Connection connection ? wrapConnection(connection) : result;
            });
    String servers = SimulatedCluster.getClientAddress(scenario.cluster.getServers().get(0));
    return new ClientCore(
        ClientConfig.builder().bootstrapServers(servers).build(),
        ClientTuning.defaults(),
        process,
        network,
        new CallbackDispatcher(process, process));
  }

  private static Connection wrapConnection(Connection connection) {
    return Reflection.newProxy(
        Connection.class,
        (proxy, method, arguments) -> {
          if (method.getName().equals("send") && arguments[0] instanceof ByteBuf frame) {
            int index =
                ByteBufUtil.indexOf(encodeVersion(ClusterVersion.LATEST.getNumber()), frame);
            if (index >= 0
                && frame.getUnsignedByte(frame.readerIndex() + TAG_OFFSET) == HANDSHAKE_TAG) {
              frame.setBytes(index, encodeVersion(1));
            }
          }
          return method.invoke(connection, arguments);
        });
  }

  private static ByteBuf encodeVersion(int version) {
    return Unpooled.wrappedBuffer(
        Handshake.newBuilder().setMaxClusterVersion(version).build().toByteArray());
  }
}
