# One flipped bit stopped a cluster of one node

**Found by.** An independent test of the changes to replication, membership and recovery (by a model).

**Symptom.** With a flipped bit in its manifest, the node refused to start. With one in a storage log, it stayed `recovering` and failed each query with `58R01`, while it acknowledged inserts.

**Cause.** The parity of the manifest was read only after the directory had been set aside, which a node without other replicas never does. A damaged record of a storage log has no other copy once the commit log has released its commits.

**Fix.** Such a node now rewrites a damaged manifest from its parity at start-up.

It also writes each durable record of a storage log to the same offset of a second file, and restores invalid records from that at start-up. This covers the last record and a truncated
log too, which look like a torn write.

| rejected by reasoning | why |
| --- | --- |
| Declare the record's commits void | It loses them, and all later commits of their origins. |
| A parity inside each record | Most records are smaller than a disk block, so both would be lost together. |
| Release the commit log only after a checkpoint | The release also decides when a drop is irrevocable and when an erasure ends. |
| The copy as a second log that is replayed too | After a power loss its holes would count as damage, and it would move to `damaged`, which no erasure reaches. |

**Cost.** A cluster of one node, and a store, write each record twice. The copy is not synchronized and ends with the next checkpoint, so most of it never reaches the disk.

**What remains.** The node still stays `recovering` if the copy lacks the record too: after a second fault, such as a power loss, or on a nearly full disk.
The commit log has released those commits, so no file has their values, and no fix can return them. An answer without them would silently omit acknowledged rows.
After a power loss, only a second fsync for each record would keep the copy. On a nearly full disk, keeping it would take the space of the reserve. Neither was built.

**A second fix.** In that state the node acknowledged inserts that no query could read, and that the restore of a backup then lost. The only node of a cluster now refuses commits with `58R01` while it is `recovering`.
That includes the moment in which it refills a replica from its commit log. A store is exempt, because it forwards its writes.

**Test.** `test_single_node_repairs_its_manifest`, `test_single_node_answers_queries_after_damage_in_a_storage_log` and `test_single_node_acknowledges_no_insert_that_it_cannot_read`.
`test_single_node_answers_queries_after_the_loss_of_a_log_record` is an expected failure.
