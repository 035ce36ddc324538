# A damaged `identity.json` stopped a node

**Found by.** A model's reading of the journal.

**Symptom.** The node did not start, and its message advised emptying the directory. That discards the commits without a second copy.

**Fix.** The file has a copy, `identity-copy.json`, and a starting node rewrites whichever differs. If both are damaged, the message says to remove only that file.

**Cost.** None.

**Test.** `test_node_with_a_damaged_identity_keeps_its_unmirrored_commits`.
