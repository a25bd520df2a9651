# A revoked grant made unknown writes unresolvable

- **Found by** a model-run test of the client and its transport.
- **Symptom:** after a revocation and a new grant, `resolve` returned `UNKNOWN` at every call.
- **Cause:** a denied table loses its routes, which the router treated like a drop. A write that was unanswered at that time failed without a nonce.
- **Fix:** while the table's ID exists, its unknown writes stay in a queue that never sends. They return to their ranges before any write is routed, because its request would acknowledge their outcomes.
- **Cost:** the client cannot claim those outcomes without routes, so a server that lacks memory evicts them first.
- **Test:** `RegrantTest`, `RepetitionModelTest`.
