# An invalid JSON line with an emoji stopped an import

- **Found by** a model-run test of clients and connectors.
- **Symptom:** import exited with 1 after 7,434 of 99,000 valid rows, wrote no file of rejected records, and said that the valid input was not UTF-8.
- **Cause:** the parser's message quoted half of a surrogate pair, which the encoder of the rejected records refused.
- **Fix:** a reason's unpaired surrogates are replaced. The record itself is unchanged.
- **Test:** `ClientCommandsTest.jsonErrorAtASupplementaryCharacterRejectsOnlyItsLine`.
