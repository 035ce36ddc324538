# Formats had changed without a new version

**Found by.** A model's reading of the changes since commit 629d09a.

**Symptom.** Only a checkpoint raised the manifest's version. Until then, that commit opened an upgraded directory, took the new entries in its logs for
damage, and set the replicas aside. By reading, it also took an expiry of the third rule for one of the first.

**Fix.**

| format | change | version |
| --- | --- | --- |
| data directory (`identity.json`) | all below | 2, raised at the first start before any other write |
| commit log entry | revisions of seals; kinds of operations, assignments, catalog entries and expiries | 2 |
| storage log record | the same kinds | 3 |
| session token | kinds of catalog entries, and roles without their passwords | 2 if it has such an entry, else 1, so that older nodes accept it |

The manifest, backups and the peer protocol were already raised. Segments, the layout file and the configuration have not changed. The version byte of
replication's other encodings stays, because the ids of bases in tokens are hashes of it.

**Cost.** No directory can go back after one start of this release.

**Tests.** `test_previous_release_refuses_an_upgraded_directory`, `test_tokens_move_between_releases_unless_they_have_new_entries`.
