# With `data-dirs`, a server was not restarted while the other disk was failed

- **Found by** a model-run test of machines with several disks.
- **Symptom:** after one kill of the healthy disk's server, the command exited without a message.
- **Cause:** the supervisor ended whenever no server ran, although some only waited for their restart.
- **Fix:** it ends only when the latest start of every server was refused, with exit code 1 or 2, and logs that.
- **Cost:** a service manager no longer sees an exit when all servers crash at once.
- **Test:** `ServerSupervisorTest`. `MultipleDisksTest` expected that exit, and now expects both servers to return.
