# One oversized frame stopped a server

- **Found by** a model-run test of the files area, which sent large, well-formed frames to a cluster with TLS.
- **Symptom:** a handshake, `Acknowledge` or `GetMetrics` frame of 31 MiB ended a server with an `OutOfMemoryError`.
- **Cause:** these messages, and the administrative ones, were parsed at any size, and a protobuf message can take dozens of times its encoding in heap.
- **Fix:** a handshake and every method below role `node` have a size limit. Valid lists of split keys or unknown sequences have megabytes, so for those methods
  `HeapLimitedCodec` also counts the fields before it parses them. `FlushRanges` ignores repeated IDs, and `DescribeRanges` limits their number.
  Methods between nodes keep the frame limit, because nodes trust each other.
- **Cost:** one more pass over an acknowledgement or administrative request.
- **Test:** `RequestLimitTest`.
