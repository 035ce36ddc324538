# Loading the exact values of a file

## Problem

Files from DuckDB, PyArrow and other writers loaded without an error but with other values. The Parquet library dropped the months of
an interval, overflowed on `INT96` timestamps after 2262, ignored page checksums and trusted the footer's row count. The CSV parser
accepted any text after a closing quote. A price list reset the other columns of its rows.

## Decisions

| case | options | choice |
| --- | --- | --- |
| intervals and `INT96` | refuse them; ask the library for microseconds; read the 12 bytes | The bytes. The library's microseconds drop nanoseconds silently, and it has no type for a whole interval. |
| checksums and row counts | decode every column in the first pass; verify only while loading; read the pages without decompressing them | The last. It finds the damage before any row is stored, for the cost of reading the file. |
| a zoned timestamp in a `TIMESTAMP` column | UTC; the local time; an error | An error, unless the offset is zero. Spark marks all its timestamps as UTC, and those files must load. |
| digits of a float | compare with the shortest text; require an exact binary value; print with the text's digit count | The last. The first refuses `0.10000000000000001`, which `%.17g` writes, and the second refuses `0.1`. |
| `,,,` | always skip; always load; an option | An option, needed only if the table can hold a row of NULLs. Spreadsheets and databases write the same bytes for different things. |
| some columns only | refuse; upsert without a read; read each key | Read each key. An upsert needs a whole row, which a price list lacks, and without a read it conflicts with every earlier write. |

Updates are row operations, not column blocks. Measured once on 45 machines of 2 cores: 4 million prices took 26 s over 20 connections.
A load into an empty table therefore still sends blocks. A daily file that lacks an optional column takes the slow path; blocks of
upserts would remove that cost.
