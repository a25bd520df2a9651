package io.rowshard.testing.process;

import static io.rowshard.testing.process.TestCluster.CLIENT;

import io.rowshard.cli.LocalNode;
import io.rowshard.testing.process.FaultProxy.LinkFilter;
import java.time.Duration;
import java.util.List;

/** Scenarios in which the proxy delays, holds or drops traffic. */
final class NetworkFaults {
  private NetworkFaults() {}

  /** Everything that one server sends is late, but not late enough to count as silence. */
  static void delayServer(FaultRun run) {
    LocalNode server = run.chooseOwner();
    run.getProxy()
        .delayLinks((sender, receiver) -> sender.equals(server.toString()), Duration.ofMillis(600));
    run.waitUntilRangesMoveOff(server);
    run.waitUntilAvailable();
    run.getProxy().heal();
  }

  /** A tenth of the packets from and to one server need a retransmission. */
  static void losePackets(FaultRun run) {
    LocalNode server = run.chooseOwner();
    run.getProxy().losePackets(selectLinksOf(server), 0.1, run.getRandom().nextLong());
    run.waitUntilRangesMoveOff(server);
    run.waitUntilAvailable();
    run.getProxy().heal();
  }

  static void dropReplies(FaultRun run) {
    LinkFilter replies = selectReplies(run.getCluster().getServers());
    for (int round = 0; round < 10; round++) {
      run.getProxy().blockLinks(replies);
      run.holdFault(20, 1_000);
      run.getProxy().resetLinks(replies);
      run.getProxy().heal();
      run.holdFault(0, 300);
    }
  }

  /**
   * The retries reach a new owner, which knows the first attempts only from the log or the runs.
   */
  static void dropRepliesThenKill(FaultRun run) {
    for (int round = 0; round < 2; round++) {
      LocalNode server = run.chooseOwner();
      LinkFilter replies = selectReplies(List.of(server));
      run.getProxy().blockLinks(replies);
      run.holdFault(300, 1_000);
      run.getCluster().kill(server);
      run.getProxy().resetLinks(replies);
      run.getProxy().heal();
      run.waitUntilAvailable();
      run.getCluster().start(server);
    }
  }

  /** When the partition heals, the requests that it held reach the former owner. */
  static void isolateServer(FaultRun run) {
    run.getProxy().blockLinks(selectLinksOf(run.chooseOwner()));
    run.waitUntilAvailable();
    run.getProxy().heal();
  }

  /** Clients still reach the former owner, which cannot learn that its ranges have moved. */
  static void isolateServerWithClients(FaultRun run) {
    LinkFilter links = selectLinksOf(run.chooseOwner());
    run.getProxy()
        .blockLinks(
            (sender, receiver) ->
                links.test(sender, receiver) && !sender.equals(CLIENT) && !receiver.equals(CLIENT));
    run.waitUntilAvailable();
    run.getProxy().heal();
  }

  /** One-way and partial partitions, some shorter and some longer than the silence timeout. */
  static void partitionRandomly(FaultRun run) {
    for (int round = 0; round < 8; round++) {
      List<LocalNode> servers = run.getCluster().getServers();
      int index = run.getRandom().nextInt(servers.size());
      String first = servers.get(index).toString();
      String second = servers.get((index + 1) % servers.size()).toString();
      List<String> pair = List.of(first, second);
      LinkFilter links =
          switch (run.getRandom().nextInt(6)) {
            case 0 -> (sender, receiver) -> sender.equals(first);
            case 1 -> (sender, receiver) -> receiver.equals(first);
            case 2 -> (sender, receiver) -> pair.contains(sender) && pair.contains(receiver);
            case 3 -> (sender, receiver) -> pair.contains(sender) != pair.contains(receiver);
            case 4 ->
                (sender, receiver) -> sender.equals(first) && receiver.startsWith("coordinator");
            default -> (sender, receiver) -> sender.startsWith("coordinator");
          };
      run.getProxy().blockLinks(links);
      run.holdFault(100, 4_000);
      if (run.getRandom().nextBoolean()) {
        run.getProxy().resetLinks(links);
      }
      run.getProxy().heal();
      run.holdFault(0, 1_000);
    }
  }

  /** Selects the links from {@code servers} to the clients. */
  static LinkFilter selectReplies(List<LocalNode> servers) {
    List<String> names = servers.stream().map(LocalNode::toString).toList();
    return (sender, receiver) -> names.contains(sender) && receiver.equals(CLIENT);
  }

  /** Selects the links from the clients to {@code servers}. */
  static LinkFilter selectRequests(List<LocalNode> servers) {
    LinkFilter replies = selectReplies(servers);
    return (sender, receiver) -> replies.test(receiver, sender);
  }

  static LinkFilter selectLinksOf(LocalNode node) {
    return (sender, receiver) -> sender.equals(node.toString()) || receiver.equals(node.toString());
  }
}
