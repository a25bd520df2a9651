# Coded runs have no redundancy while one rack of three is absent

**Found by** a model-run reading of the journal and the manual. This is a calculation; nothing was run or changed in the code.

**Effect.** Six of nine shards remain, and `ShardRepairPolicy` waits for the rack or `declare-lost`. One more failed disk or flipped bit makes a run unreadable until the rack returns, and loses it if the rack does not.

**Why no fix exists at the same size.** Some rack holds at least a third of a run's stored bytes. At 1.5 times the data, the other two hold at most the data's own size, so no code leaves redundancy.
Replicating at once [was tried](erasure-coding.md): it triples the data of the two racks, which fills a cluster that is over a third full.

**What could be tried.** The fault model requires six intact shards, and the manual promises 1.5 times the data, so no fix keeps both. One with more space is possible. Neither option was tried, and both change the format of coded runs.

- Five data shards of nine survive a rack and one more shard, at 1.8 times the data.
- A repair could add a temporary parity shard in each remaining rack. Their coded data grows by a third, every coded run is read once, and each rack needs a fourth machine.
