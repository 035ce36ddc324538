# A bulk load did not wait for its second replica

On 300 machines, the rows of a load stayed invisible for over 23 minutes beside two slow replicas of one set, and ten disks filled with
logs. A review (by a model) found the cause.

**Cause.** The window of the pusher opens once any replica has a batch, and each timeout of a push resets it. Visibility and the
release of the log need two replicas. So overload switched the flow control off.

**Fix.** `BulkWindow` starts no batch of the bulk lane while 192 MiB of the node's commits lack a second replica. It does not apply while a node
is down. After 30 s without progress it admits a further 192 MiB, because a node that is up but stuck must refuse no write.
Switching it off after that timeout was rejected: a frontier shows no progress of a replica until that has caught up.

**Failed attempt.** The window first applied whenever each set had two nodes up. An independent test (by a model) then stalled a load for 30 s after each 192 MiB beside a cut-off region:
the replicated frontier is causally closed, so it never covers a commit that waits for an unreachable dependency. Counting the replicas of such commits needs an open frontier, which was not built.

**Cost.** While any node is down, a load can still outrun its second replica. A commit of over 1 MiB can wait for 30 s behind such a backlog. Replicas that are slower than 6 MiB/s for each loading node still fall behind.
In the simulator, with two disks that take 100 s for a write, 28 of 60 commits of 8 MB were acknowledged after 45 s. The fix has not run on many machines.

**Test.** `a_load_waits_for_a_second_replica_unless_none_is_up`, and `writes/test_loads_with_hidden_commits.py`.
