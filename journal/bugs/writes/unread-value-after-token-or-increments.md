# An own token or two increments hid an unread value at a cut-off node

**Found by:** an independent test of conflicts and tokens (by a model).

**Symptom.** One client wrote a value at a cut-off node. Another overwrote it unread and unlisted, if it had set its own token again, or had first incremented the value twice.

**Cause.** A token covers its whole origin, and counted as given. The replay keeps two writers of a value for each origin, so the second increment displaced the first client's commit.

**Fix.** An unread increment names the session's previous write as a repeated increment, and so replaces that writer, for up to 64 values in a commit.

The first fix for tokens counted only the entries that advance the session's token. A token that moved to another connection still hid the value, because its cut does not say which commits the client has made.
A token now has a suffix with the client's last 8 runs of consecutive commits that are not replicated yet, and its cut counts for nothing. A run that directly follows the replicated commits extends the cut of an unread write.
Of the other runs, the write names the last 8 commits as seen. It names none with an increment [of that row](increment-of-another-row-made-a-conflict.md), because two increments on two connections displace the other client's commit from the writers.

**Cost.** A token is up to about 20 characters longer for each such run, of which there is usually none or one. Earlier releases ignore the suffix, and their tokens name no commit. A client that changes its connection at a busy
cut-off node can conflict with its own increments and older values.

**Found in a test of that fix (by a model).** A `SET LOCAL` kept the connection's own writes of the previous client, which hid its values from the next. It now keeps only those that the new token names.
The 8 entries for each value also filled a commit at 512 values, so that all were listed. A value now omits the given commits that precede the connection's own write of it.

**Not changed.** Connections without a token share an identity, but can be different tills, so their unread overwrites of each other stay listed.

**Tests.** `writes/test_unread_pool_writes.py`, `writes/test_unread_writes_with_local_tokens.py`, `writes/test_large_unread_writes_with_tokens.py`.
