# The cost of the fixes of 0.4.0

Many fixes add a comparison or a lookup to the paths of writes and reads. This measures them together, and none by itself.

Commits cb8e53ed and c96c3b40 ran alternately, three times each, on one otherwise idle machine of 32 AMD EPYC cores. Each run started four servers, and ran
`bin/rowshard bench --ramp 10 --warm-up 20 --duration 30 --time-to-live 3600`. No run had an error or a wrong answer.

| Figure | cb8e53ed | c96c3b40 |
|---|---|---|
| Rows per server CPU second | 14,484; 13,983; 14,457 | 14,260; 13,628; 14,693 |
| Client CPU per row, in microseconds | 71.0; 69.9; 68.0 | 68.8; 74.3; 69.9 |
| Write p99 beyond the linger, in milliseconds | 2.11; 2.22; 2.30 | 2.98; 2.98; 2.01 |

The ranges overlap, so these runs show no cost. They do not cover standbys, streams, the gateway or the Kafka sink.
