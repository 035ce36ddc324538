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

One case stays undecidable without a refusal of ordinary files: `COPY ... (HEADER)` with empty texts and without any backslash has the same bytes
as a tab-separated file from pandas with NULLs. It is read as CSV, and the manual says so.

## Paths

The value comes from the absolute path, so the working directory does not matter. The marker of NULL is compared before percent-decoding,
because DuckDB writes the text `__HIVE_DEFAULT_PARTITION__` with an escaped first character. An unknown name cannot always be an error: a job under
`/exports/date=2026-01-01/` that supplies every column has lost nothing of the table. It is an error only if a column would get no value.

## Time zone

The server turned an unknown zone into a warning, for drivers that send their machine's zone. `options` holds what a user has written, so there it
is now an error for every client. A check in the loader alone would have left `psql` and `COPY` with the same fault.

## Tests

`test_exported_files.py`. Of 140 generated variants of two clean files (other delimiters, encodings, titles, notations), each gave the expected rows or an error
that names the line or the option. Spark was not run: its test uses paths in its format. The cost of the check on load time was not measured.
