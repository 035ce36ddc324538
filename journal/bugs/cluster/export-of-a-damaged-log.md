# `replica export` omitted the records behind a damaged one

**Found by:** an independent, model-run review of the code, as a lead; reproduced later.

**Symptom.** After one flipped bit in the middle of a stopped node's storage log, the export lacked half of the rows, with status 0 and no message.

**Cause.** Recovery takes any invalid record for the torn end of its file. A running node notices the missing commits and fetches them; the export cannot.

**Fix.** The export fails if a valid record follows an invalid one. Each record is durable before the next is written, so a crash cannot cause that.

**Limits.** Damage to the last record looks like a crash. A cluster of one node has no replica to fetch from, so it stays `recovering` and refuses queries.

**Test.** `test_export_fails_at_a_damaged_log_but_not_at_a_torn_one`.
