# A write expanded a whole batch before it reserved memory

**Found by:** an independent test of limits and access (by a model).

**Symptom.** On a node of 256 MiB, each of these passed or approached 512 MiB: an `UPDATE`, `MERGE` or upsert that assigns a constant of 100 KB to 20,000 rows,
and `RETURNING`, `ON CONFLICT`, a key change or a `COPY` on a table of 1,500 columns.

**Cause.** A batch has 8,192 rows. Its conversion copies each constant into each row and gives each row all columns at 32 bytes a value, and the reservation came afterwards.

**Fix.** `slice_batches` divides the input of each such conversion so that one slice adds at most 2 MiB. An upsert reserves its assignments before it binds them, and `VALUES`
checks the memory of its defaults before it is planned. An insert of under 10,000 rows writes blocks if its rows would take more memory than a commit may, or than the pool has.
`COPY ... TO` slices its rows by the length of its `NULL` string.

**First attempt.** With slices alone, three cases still reached 267 to 278 MiB: the rows filled the pool, which does not count the scan's batches of 1,500 columns.
So an `UPDATE` or `DELETE` also checks the free memory of the process after each large slice.

**Cost.** Writes to tables of more than about eight columns convert shorter batches, which was not timed. An upsert with a condition reserves assignments for all its rows.
`RETURNING id` still keeps whole rows, so it fails with `53200` for thousands of very wide ones.

**The same mistake.** A `jsonb` with numbers such as `1e999` grows 200-fold when it is parsed, and only the size of each single value was checked. A cast, an array and a chunk of `COPY`
now check the sum of that growth, and fail with `53200`.

**Tests.** `test_json_that_grows_when_it_is_parsed_stays_within_the_memory_limit`, `limits/test_wide_assignments.py` and `limits/test_wide_table_writes.py`.
