package io.rowshard.testing.process;

import com.google.common.base.Splitter;
import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Finds which process opened a loopback connection, from Linux's {@code /proc}. */
final class SocketOwners {
  private static final Splitter FIELD_SPLITTER = Splitter.on(' ').omitEmptyStrings();
  private static final int LOCAL_ADDRESS_FIELD = 1;
  private static final int REMOTE_ADDRESS_FIELD = 2;
  private static final int INODE_FIELD = 9;

  record PortPair(int localPort, int remotePort) {}

  private SocketOwners() {}

  /**
   * Returns the process ID for each TCP connection to {@code remoteHost}, an IPv4 address, that one
   * of {@code processIds} holds. A connection to another host can have the same two ports.
   */
  static Map<PortPair, Long> findOwners(Collection<Long> processIds, String remoteHost) {
    ByteBuffer address = ByteBuffer.wrap(InetAddresses.forString(remoteHost).getAddress());
    String hostSuffix = "%08X:".formatted(address.order(ByteOrder.nativeOrder()).getInt());
    Map<String, Long> ownersByLink = new HashMap<>();
    for (long processId : processIds) {
      readDescriptorLinks(processId).forEach(link -> ownersByLink.put(link, processId));
    }
    Map<PortPair, Long> owners = new HashMap<>();
    for (Path table : List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"))) {
      for (String line : readSocketTable(table)) {
        List<String> fields = FIELD_SPLITTER.splitToList(line);
        Long owner = ownersByLink.get("socket:[" + fields.get(INODE_FIELD) + "]");
        if (owner != null && fields.get(REMOTE_ADDRESS_FIELD).contains(hostSuffix)) {
          owners.put(
              new PortPair(
                  parsePort(fields.get(LOCAL_ADDRESS_FIELD)),
                  parsePort(fields.get(REMOTE_ADDRESS_FIELD))),
              owner);
        }
      }
    }
    return owners;
  }

  private static List<String> readSocketTable(Path table) {
    try {
      return Files.exists(table) ? Files.readAllLines(table) : List.of();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static int parsePort(String address) {
    return Integer.parseInt(address.substring(address.indexOf(':') + 1), 16);
  }

  /** Returns no links for a process that has exited. */
  private static List<String> readDescriptorLinks(long processId) {
    try (Stream<Path> descriptors = Files.list(Path.of("/proc", Long.toString(processId), "fd"))) {
      return descriptors.map(SocketOwners::readLink).toList();
    } catch (IOException | UncheckedIOException e) {
      return List.of();
    }
  }

  /** Returns an empty string for a descriptor that was closed meanwhile. */
  private static String readLink(Path descriptor) {
    try {
      return Files.readSymbolicLink(descriptor).toString();
    } catch (IOException e) {
      return "";
    }
  }
}
