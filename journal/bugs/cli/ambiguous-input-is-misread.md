# Several ordinary inputs were silently misread

**Found by:** A model-run test of the command line as a new user.

**Symptom:** `rack=r2  # east` named another rack. `--counter a,b` stored JSON numbers as text. `--until` took epoch seconds as 1970. A title with a comma became the header of a file with semicolons, and the dashes below a Markdown header became a row. A byte order mark inside JSON Lines rejected its record. Export wrote `'-1.2E-5`.

**Cause:** Each parser took its input literally.

**Fix:** The first four are refused with their remedies, the dashes and the byte order mark are skipped, and a negative float is not escaped.

**Cost:** A setting with ` #` needs a flag, and a time of ten digits in milliseconds needs ISO 8601.

**Tests:** `AmbiguousInputTest` and `NodeConfigTest.malformedFileIsReportedWithItsLine`.
