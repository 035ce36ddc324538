# The tools discarded the server's notices

**Found by:** an independent, model-run test of backups and loads.

**Symptom.** A backup in the first 4 s of a partition lacked its own client's write, without a warning.

**Cause.** The driver's connection task drops notices unless it is polled for them, and the backup's plan had only the notices of its cut.

**Fix.** All tools print each distinct notice once. The plan, and so the manifest, includes the session's notices.

**Tests.** `test_backup_warns_if_it_lacks_a_write_of_its_own_client`.
