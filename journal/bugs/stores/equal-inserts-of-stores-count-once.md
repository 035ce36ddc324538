# Open: equal inserts after a read count once at stores

**Found by:** an independent test of the latest fixes (by a model). The causes come from reading the code, and no fix has been tried.

Two stores that each find a counter missing and insert 1 leave a total of 1, without a conflict. Only a session's own statements record a missing row, and a store forwards no `CheckedInserts`.

**Test.** `stores/test_store_checked_inserts.py`.
