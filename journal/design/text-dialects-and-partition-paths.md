# Text dialects, and columns in paths

## Problem

An independent, model-run test found four loads that ended with status 0 and wrong rows: the partition column of `region=north/a.parquet`
became NULL, a tab-separated file lost the rows between two quotes, the text format of `COPY` lost its empty texts and kept its escape
sequences, and an unknown time zone became UTC. A backup to `s3://` created a local directory.

## Dialects

A delimited file can be CSV, unquoted, or the text format of `COPY`. Its bytes often do not tell which.

| option | result |
| --- | --- |
| Guess the dialect from a sample | Rejected: `1⇥"a"` is valid in all three, so a guess stores wrong values silently. |
| Let `--null '\N'` select the format of `COPY` | Rejected: pandas and `COPY ... CSV` write that marker too, and existing jobs would change their values. |
| Require `--dialect` for every tab-separated file | Rejected: most such files have one reading. |
| Read as CSV, and refuse a record that has another valid reading | Chosen. |

A reading is valid if each line has the right number of fields and each value fits the type of its column. The check looks at one
record, so blocks are still parsed in parallel. The first design refused every quoted field that is also valid unquoted, for all
delimiters. That would refuse nearly every CSV file with quotes, so for delimiters other than the tab only a reading with more rows counts.

The second design still refused ordinary files that the release had loaded rightly: each tab-separated export of pandas, DuckDB or Excel with a quoted
field, and a CSV file with `C:\new` and no header. Accepting every well-formed quoted field would strip the quotes of `"tea"` in the output of `COPY`
or of an unquoted writer. So a line below a header is CSV if each quoted value is one that those writers quote by default: it is empty, or has a quote, a
separator, `#` or outer spaces. Tabs without a header and `--null '\N'` are the defaults of `COPY`, and stay strict. Escape sequences no longer count beside commas or semicolons.

This has a price: `COPY ... (HEADER)` of the text `"a, b"` has the bytes that Excel writes for `a, b`, and `COPY ... (DELIMITER ',')` of a line break has those of a
CSV file with `\n`. Both are read as CSV, as the release documented. Another case stays undecidable without a refusal of ordinary files: `COPY ... (HEADER)` with empty texts and without any backslash has the same bytes
as a tab-separated file from pandas with NULLs. It is read as CSV, and the manual says so.
No loader can do better: every CSV file is also valid `COPY` text with some options, so the only rule without a wrong reading would refuse every file that has a quote or an empty field.

## Paths

The value comes from the absolute path, so the working directory does not matter. The marker of NULL is compared before percent-decoding,
because DuckDB writes the text `__HIVE_DEFAULT_PARTITION__` with an escaped first character. An unknown name was at first an error if some column would get no value.
That refused a feed `id,price` under `dt=2026-01-01/`, which is a documented update of some columns, so it is now always a warning.

The first version read only the path as written, so `latest -> region=north` gave NULL. The canonical path alone would miss `region=north/a.csv -> blobs/1`.
The loader therefore reads the names on both sides of each symbolic link.

## Time zone

The server turned an unknown zone into a warning, for drivers that send their machine's zone. `options` holds what a user has written, so there it
is now an error for every client. A check in the loader alone would have left `psql` and `COPY` with the same fault.

## Tests

`tools/test_load_formats.py`. Of 140 generated variants of two clean files (other delimiters, encodings, titles, notations), each gave the expected rows or an error
that names the line or the option. Spark was not run: its test uses paths in its format. The cost of the check on load time was not measured.
