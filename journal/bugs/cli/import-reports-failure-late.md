# Import reported a failure only after 16 MiB of further records

- **Found by** a model-run test of clients and connectors, as a lead.
- **Symptom:** `import --timeout 3s` took about 20 s to report an outage.
- **Cause:** outcomes were examined only when the window was full, or at the end of the input.
- **Fix:** each record that is read also finishes the oldest ones that have their outcome.
- **Test:** `ClientCommandsTest.importOfASlowPipeStopsAtItsFirstFailure`.
