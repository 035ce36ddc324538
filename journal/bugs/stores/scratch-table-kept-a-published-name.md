# A scratch table kept a publication after it gave up the published name

**Found by** an independent test of stores (by a model). Release 465115b8 does not have it.

**Symptom.** A published table was renamed, and a scratch table under its former name was created and dropped. After the upgrade, all sales were rejected with `42P01`. If the scratch table was renamed instead, the stores read it.

**Cause.** A vacated name stood for the last table that had it, whichever table the publication had listed.

**Fix.** An entry starts at its listed table and follows the recorded handovers of the name. A handover needs one commit that passes the name on, or nested columns. One across commits is void once its table is dropped.

Keeping the name on the renamed table, whatever the entry lists, was rejected on paper: a new publication of the later table would have moved to the renamed one.

**Cost.** After a rotation in separate commits, a drop of the new table returns the publication to the archive, as in 465115b8. Those statements are also those of a scratch copy, so no rule satisfies both.

**After a restore** the bug remained, because the listed table gets another id, and a backup stored only the last holder of each name. A backup now reads the publications at its cut, and stores with each table the entries that can stand for it.
Storing them for every table that has ever had a name needs no such read, but takes quadratic time for a table that is rebuilt often. A backup of 465115b8 or earlier has no such record, so its entries start at the first table that has the name in the restored cluster.

**Tests.** `stores/test_successor_tables.py` and `stores/test_scratch_tables_across_restores.py`.
