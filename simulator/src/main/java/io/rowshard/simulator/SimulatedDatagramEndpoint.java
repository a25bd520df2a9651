package io.rowshard.simulator;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.rowshard.runtime.DatagramEndpoint;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;

/** A UDP socket of one process. An address has the name of a machine, and is not resolved. */
final class SimulatedDatagramEndpoint implements DatagramEndpoint {
  private final SimulatedProcess process;
  private final SimulatedNetwork network;
  private final InetSocketAddress address;
  private BiConsumer<ByteBuf, InetSocketAddress> receiver = (datagram, sender) -> {};

  SimulatedDatagramEndpoint(SimulatedProcess process, SimulatedNetwork network, int port) {
    this.process = process;
    this.network = network;
    address = InetSocketAddress.createUnresolved(process.getMachine().getHost(), port);
    process.getProcessNetwork().getDatagramEndpoints().put(port, this);
  }

  void setReceiver(BiConsumer<ByteBuf, InetSocketAddress> receiver) {
    this.receiver = receiver;
  }

  @Override
  public void sendBurst(ByteBuf burst, InetSocketAddress target) {
    while (process.isAlive() && burst.isReadable()) {
      sendDatagram(ByteBufUtil.getBytes(DatagramEndpoint.readDatagram(burst)), target);
    }
    burst.release();
  }

  private void sendDatagram(byte[] bytes, InetSocketAddress target) {
    SimulatedMachine source = process.getMachine();
    SimulatedMachine machine =
        requireNonNull(network.simulation.findMachine(target.getHostString()));
    DatagramFaults faults = requireNonNull(network.getDatagramFaults());
    SplittableRandom random = network.random;
    source.getTraffic().recordSent(bytes.length);
    do {
      if (random.nextDouble() >= faults.lossProbability()
          && !network.drawPacketLoss(source, machine)) {
        long lateNanos =
            random.nextDouble() < faults.delayProbability()
                ? faults.maxDelay().toNanos() >> random.nextInt(12)
                : 0;
        network.simulation.scheduleAt(
            process.getNowNanos()
                + network.drawTransitNanos(source, machine)
                + random.nextLong(lateNanos / 2, lateNanos + 1),
            null,
            () -> deliverDatagram(bytes.clone(), machine, target.getPort()));
      }
    } while (random.nextDouble() < faults.duplicateProbability());
  }

  /** A datagram reaches whichever process has its port by then. */
  private void deliverDatagram(byte[] bytes, SimulatedMachine machine, int port) {
    SimulatedProcess target = machine.findProcess();
    if (target == null || !network.isReachable(process.getMachine(), machine)) {
      return;
    }
    Runnable delivery =
        () -> {
          SimulatedDatagramEndpoint endpoint =
              target.getProcessNetwork().getDatagramEndpoints().get(port);
          if (endpoint != null) {
            machine.getTraffic().recordReceived(bytes.length);
            target.chargeReceivedFrame(bytes.length);
            endpoint.receiver.accept(Unpooled.wrappedBuffer(bytes), address);
            Arrays.fill(bytes, PoisoningAllocator.POISON);
          }
        };
    target.dispatch(new Event(network.simulation.getNowNanos(), 0, target, delivery));
  }

  @Override
  public void close() {
    process.getProcessNetwork().getDatagramEndpoints().remove(address.getPort(), this);
  }
}
