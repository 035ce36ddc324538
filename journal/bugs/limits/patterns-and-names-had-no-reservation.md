# A long pattern or name took a node past twice its memory limit

**Found by:** an independent test of access (by a model).

**Symptom.** Any role could run `SELECT 'a' ~ repeat('\w', 1000000)`, or the like with `LIKE`, `parse_ident`, `to_regclass`, `to_date`, `rumordb.changes` or a cast to an array.

**Cause.** Only the compiled automaton had a limit. Tokens and syntax trees take a hundred times the size of their text.

**Fix.** `check_parsing_allocation` fails with `53200` unless the process has room for 256 bytes for each byte, and more for each Unicode class. A pattern of `LIKE` that is no short literal passes through
`like_escape`, which makes that check and which nodes of the previous release know. Templates are now read by an iterator.

**Cost.** A `LIKE` whose pattern is a column copies each pattern once.

**Tests.** `limits/test_long_arguments.py`, and `test_long_arguments_stay_within_the_memory_limit` in `limits/test_hostile_inputs.py`.
