# A statement that showed no row of a table hid a lost update

**Found by.** Independent tests of histories and of clients (by a model).

**Symptom.** A connection selected a row, another changed it, and the first overwrote it without a conflict, if in between it ran `EXPLAIN`, `CREATE TABLE AS`, `EXISTS`, a count in a subquery, a failed query or an unfetched cursor.

**Cause.** A scan replaced the earlier queries of all its tables when it started, unless its plan had a node from a list of selective ones. That search skipped subqueries, and gave one answer for all tables.

**Fix.** A scan replaces a query only with evidence that the client has received the row. Either the row is among the remembered ones of the result, or the result has ended without an error and `returns_each_row` finds a path from a result column to the table through nodes that keep every row. An unknown node now fails that test. A statement whose rows stay at the server counts as an aggregate, and a cursor adds rows when they are fetched. The access kind that removed earlier queries at once is gone, and so is its use for the 33rd scan after a write in one transaction.

**Cost.** A scan that fails the test leaves the earlier query as the source, which can add a false conflict.

**Limit.** A portal with a row limit counts for the rows that the server has buffered for it.

**Test.** `tests/system/writes/test_unshown_rows.py`.
