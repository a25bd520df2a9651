# The clients of a server that takes 300 ms leave UDP

- **Found by** a review of loosened tests. `slowServerKeepsReceivingDatagrams` went from 300 to 250 ms when the timeout was bounded at 300 ms.
- **Symptom:** writes to such a server use TCP, which costs it more CPU. They are still saved once and in order.
- **Cause:** a client cannot tell a late reply from a lost datagram.
- **Open:** a timeout of 600 ms [raised the p99 under packet loss](../../design/runtime/datagram-fallback.md#measurements). To try: let the reply say whether the first request had arrived.
- **Test:** `DatagramScenarioTest.serverAsSlowAsTheLongestTimeoutKeepsReceivingDatagrams`, an expected failure.
