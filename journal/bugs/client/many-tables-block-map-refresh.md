# A client with many tables could not refresh its routes

**Found by:** A model-run test of the client area, which used 1,100 tables with long names.

**Symptom:** After a split, writes timed out with `WRONG_OWNER`.

**Cause:** Each refresh named all cached tables, and servers refuse a map request above 256 KiB. The concurrent first use of as many tables failed too.

**Fix:** A request names the tables that fit: those with waiters first, then those with the oldest routes. Later requests name the rest.

**Test:** `LivenessTest.tableNamesMayExceedOneMapRequest`.
