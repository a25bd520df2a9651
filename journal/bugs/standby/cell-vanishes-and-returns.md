# A standby reported a live row as absent, and later returned it

**Found by** a model-run test of the documented faults.

**How it showed.** The primary prolonged a time to live while the link was cut. The standby hid a row by the old one, and returned it once the link was back. A row whose renewal was delayed vanished likewise.

**Cause.** A standby's reads computed the cutoff from its own clock and its last mirrored options.

**Fix.** Each response has the primary's row cutoff at its closed position, and a range expires nothing beyond the lowest one among its complete pages. Its cutoff thus never falls, and `verify` exempts only what the primary has expired.
The primary's expiry time, which the coordinator mirrors once a minute, was rejected: it would expire cells a minute late, and it runs ahead of the rows while only the servers' links are cut. Logging the cutoff would have kept idle ranges from ever being idle.

**Cost.** A standby that is cut off shows cells beyond their time to live, as of its position. If a range then changes its owner, reads that meet such a cell fail until the link returns or the table is promoted. With a primary of release 0.3.0, cells expire up to a minute late.

**Test.** `StandbyExpiryScenarioTest`, and the expiring rows of `StandbySimulation`.
