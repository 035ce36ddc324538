# A load that stopped reported rows that were not visible yet

**Found by:** an independent, model-run test of the operator's tools.

**Symptom.** A load stopped at a `CHECK` after 1,966,080 rows. The script's next `DELETE FROM t` removed only 40 to 75% of them, and a repeated
load without a key doubled the rest.

**Cause.** The loader's connections are clients of their own. It waited for their tokens only after a success.

**Fix.** It also waits before it reports an error, for at most 20 s, and warns if that was not enough. A restore shares the code.

**Cost.** A failed load ends about a second later.

**Limit.** A loader that is killed cannot wait.

**Test.** `test_delete_after_a_stopped_load_removes_its_rows`.
