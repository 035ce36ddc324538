# A connected store kept a local copy with a damaged page

**Found by** an independent test of the operator's tools (by a model).

**Symptom.** After one flipped bit in a segment, each query of that page failed with `XX001` although the link was up, until the daily reload.

**Cause.** The store looked for damage only in the files that it opens at its start. Its one-node cluster found the page, and had no peer to repair it.

**Fix.** The storage remembers the segments whose verification has failed. While a current table has one, the store asks its gateway for a reload. Replaced tables do not count, because they stay on disk until their purge.

**Cost.** One reload for each damage.

**Test.** `test_store_reloads_a_copy_with_a_damaged_page_once`.
