# Files: each exported record describes itself

## Problem

A counter of 12345678, exported with `--counter` and imported without it, became eight ASCII digits, and the next increment gave
3544952156018063161. Hex, base64, `--raw` and empty cells failed in the same way: the file's meaning was in the flags.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| A sidecar file, or a comment line | Lost in a pipe or a split. A comment line breaks other CSV readers. |
| A type in the column name, `trips:counter` | Breaks programs that read `trips`, collides with HBase's `family:qualifier`, and cannot mark one empty cell. |
| `""` for an empty cell, as in PostgreSQL | Earlier exports quoted absent cells too, and spreadsheets drop the quotes. |
| A `_rowshard` field in each record that needs it | Survives sorting, splitting and pandas. Plain text tables export the same bytes as before. |

Escaping formulas inside a field needs the metadata as well. If import always removed an apostrophe after a separator, it would
change `f(x,'-')` in files from other programs and from earlier exports.

## Fixed rules instead of guesses

Two stray quotes make valid CSV, so no parser setting detects them. The first importer rejected a record whose lines had the shape of
records, refused a title with as many fields as the header, and removed the apostrophe of `'=1` from every file. Each guess failed on ordinary
files: a postal address, indented JSON, `Trips, January 2026`, and the value `'-'`. The rules now depend only on the header:

- Valid RFC 4180 is read literally. The price: `id,part` above `1,key` is skipped as a title, with a message.
- Only tab-separated files are commonly written without quoting, so only there is a quoted line break ambiguous.
- Export's conventions need the `_rowshard` column, which export and the file of rejected records add whenever they escape.
  Earlier exports without it cannot be told from other files, and need `--legacy-export`.

`--legacy-export` stays, because it reads data and not old programs: without it, an export of 07e0e70 or one with `--plain` stores `'=1` for `=1`.

## One rule for a second header

Later fixes recognized a second header by numbers, case, shared names and byte order marks, and a title by the space after its comma. Each left a gap: `key,2026` was stored, and `key,driver` only got a warning.
They are deleted. A line that equals the header is skipped, and any other line with the key column's name stops the import. Testing only the key's field would miss a header with reordered columns.
The price is `--single-header` for a file in which `key` is a value. A line whose `_rowshard` field is empty or has a property is a record, so no export needs the flag.

## Truncation

An export that ended between records imported with exit code 0, and one that ended inside `timestamp=1799` gave its last row a time in 1970.

| Option | Assessment |
|---|---|
| A trailer line | Other readers take it for a row, and sorting moves it. |
| A record count | Every edited file fails, and export does not know the count at its first record. |
| `first=true` and `last=true` in `_rowshard` | Built. The counts survive sorting and concatenation, and earlier exports have neither. |
| Holding back one record of a pipe | Not needed. A cut JSON line is invalid, and a cut CSV record lacks its line break while an export is open. |
| A record without a row in every empty export | Built only for a CSV header with cell columns. An empty JSON Lines file must import anyway, because other programs write those. |

The marks alone missed a lost middle, so the last record now has a count after all, and an empty JSON Lines file is refused.

- The property is named `lines`, which released importers ignore. They would reject the records with any new name.
- With only a count, a gap across two concatenated exports can balance the marks, so both marks have an ID. It hashes the first record, because a random one would make equal tables export differently.
- An ID in every record would be exact, but would lengthen each line. Instead, surplus records with a timestamp are refused too.

`TruncatedExportTest` cuts exports at every character, and removes lines from 40,000 concatenations. That found five gaps in the first version with counts, all at a cut or missing first record.

## Rows in parts

A row above 16 MiB was sent as independent mutations, so a rejected record stored some cells. Refusing such rows would make exports unrestorable.
Only timestamps make a server refuse a part that the client has validated. Sending the cells with the lowest and highest timestamps first fails when both have 9 MiB.
So the first mutation puts two empty values with those timestamps into one column, and then replaces them with that column's real cell. The other parts follow one at a time.

## Records that a user adds

A record typed into an export has no metadata, so its counter became text again: 12500000 plus 1 gave 3544954337777168433.

| Option | Assessment |
|---|---|
| Inherit from earlier records | Misses a record added at the top. |
| Copy a pipe to a temporary file, and read everything twice | `export - \| import -` would need disk space for the whole table. |
| Read a regular file twice; from a pipe, inherit and stop at a contradiction | Built. A CSV file without the column is read once. |

With a counter in each of 1 million records (100 MB), import took 11.1, 10.7 and 15.9 s in one pass, and 12.5, 13.5 and 14.4 s in two
(alternating, on a heavily shared machine). Encodings are not inherited. `cafe` is valid hex and valid text, so such a record is rejected.

## What the property tests found

- The first version refused any header that two delimiters could split. That refused exports with a tab or comma in a column name. The character after a leading key column now decides.
- A key such as `"@7` started a line with only quotes before the `@`.

## Cost

Seconds for three alternating runs on a heavily shared machine, with three local servers. The large file has 1 million rows and 102 MB.

| Command | Before | After | Median user CPU, before and after |
|---|---|---|---|
| Import, 100 rows | 2.2, 2.3, 2.4 | 2.2, 2.3, 3.5 | 3.9, 3.9 |
| Export, 100 rows | 2.1, 3.1, 2.4 | 2.7, 2.4, 2.8 | 3.7, 3.6 |
| Import, large | 11.0, 10.1, 11.6 | 12.4, 8.9, 7.3 | 13.2, 14.7 |
| Export as CSV | 10.0, 11.8, 12.6 | 12.9, 13.2, 15.4 | 9.3, 11.5 |
| Export as JSON Lines | 8.3, 6.1, 6.8 | 8.9, 8.3, 8.8 | 7.7, 8.3 |
| Export as CSV with `--columns` | 7.5, 6.5, 7.3 | 10.8, 13.0, 15.0 | 7.7, 9.1 |

The first scan of a CSV export now examines values, and `--columns` no longer avoids it, because one empty cell changes the header.
Always writing the column would save that scan, but add an unrequested column to every such file. Listing `_rowshard` in `--columns` chooses that.
