# A newcomer's trial of the manual

This trial was model-run, once, at commit `2d0a8660`. A model that had not seen the project read the README and `docs/`, and no source until the trial had ended.

It built the release archive, and started three coordinators and four servers with TLS through `deploy/rowshard-node`. All ran in one network namespace, with a loopback address for each machine.
The trial therefore did not cover the systemd unit, racks, host names or a coordinator's lost disk.

| Step | Result |
|---|---|
| Deploy | It failed at first, as below, and was healthy at the second attempt. |
| 10,000 increments of 100 counters from a new Java program | 2.2 to 3.2 s, including the connection, on a busy machine |
| The same under a quota of 1,000 rows/s | 12.6 s, with no failure |
| SIGKILL a server, delete its directory, write, and restart it empty | No write failed. `wait-replicated` returned after 6 s. |
| The same for another server, then `declare-lost` and `decommission` | The cluster was healthy with three servers. Each counter was 400, as expected after four loads. |

## Where the manual failed

| Problem | Correction |
|---|---|
| The second and third coordinator exited, because each binds port 8903 on 127.0.0.1 whatever its host is. No page said how those ports are derived. | Deployment gives the offsets, and says that coordinators on one machine need different ports. |
| `wait-replicated`, copied from the runbook, called 127.0.0.1 without a certificate. Only the command line's page named the environment variables. | Deployment exports them, and the runbooks link there. |
| Deployment ended before the first write. No page showed a client certificate, a grant and a TLS connection together. A write that was tried before the grant failed with a clear error. | Deployment has a section for that. |
| No page named the Java package, or showed a `get`. The guess `io.rowshard.client` was right. | The client's page has both. |
| The certificates are created with `rowshard` one step before it is installed. | The step names `bin/rowshard` of the checkout. |
| Security said "Clients have no quotas", which suggested that there are none. | It links to the quotas of tables. |
| `declare-lost` without `--yes` ends with `error:` and status 2, where the page promised only a report. That page also omitted the runbook's final `wait-replicated`. | The page has both. |

## The quick starts of the gateway and the Kafka sink

A model followed both once, at commit `d4d97d6f`, and no step failed: the Python program printed `7` twice, the Node example `cents=5050` twice, `grpcurl` listed both rows, and the sink counted 250 cents and 1 trip for a trip that was sent twice.
It used other data directories and conda-forge's `grpcio`, and ran the broker and the Connect worker from the Maven jars of Kafka 4.4.0 with a small Java producer, so Kafka's own shell scripts were not covered.
The sink's page did not say how to build the archive in which its commands run, and now does.
