# A long history after an expiry exceeds the memory limit

**Found by** independent, model-run tests of storage and of the guards.

**Symptom.** After any expiry in its table, each read of a much-updated row replayed its history in memory. 32 connections took a node past twice its limit. With 600 MB of
history, one concurrent write ended the replicas, again at each restart.

**Cause.** The effect of an expiry on an operation depends on the later ones of its key, so the replay collected them all. No stored summary reflects a recent expiry.

**Fix.** Earlier passes collect what each expiry has seen, and the replay streams. Readers and the writer cache prefix summaries. A prefix stays valid under a further expiry
that has seen it and does not hide its row. Large replays of readers run one at a time.

| attempt | result |
| --- | --- |
| One shared replay for each expiry | It passed the original tests. With an expiry every 2 s, readers piled up and nodes still reached twice their limit. |
| One lock for all uncached histories of 64 operations | Another model-run test found a small lookup that waited 2 s for another table. Small replays now take no lock. |
| Failing a small replay as soon as it loses its prefix | No gain in two runs, so it was removed. |

Measured once, at `opt-level = 1` on a shared machine: 3 nodes of 256 MiB, a period of 30 s, and 24 connections that upsert for 130 s.

| history at the start | peak MiB |
| --- | --: |
| one key with 100,000 operations, whose time each write raises | 137 |
| eight such keys with 30,000 each | 105 |

**The reused key.** If the hot row itself expires and is reused, that expiry needs a full replay. Each waiting lookup held a thread with its memory, and nothing
bounded their number: 400 connections took a node of 256 MiB to 304 MiB. A lookup now gives up its thread as soon as it needs a replay of over 2 MiB, and queues
for one of two permits. That also bounds the replays of tables without expiries: another model-run test had taken a node to twice its limit with lookups of a float
counter after a heal. The other lookups have four permits for each query thread, apart for few keys
and for many. The same test peaks at 110 MiB. The replay itself streams, in passes of 16 MiB.

**Cost.** A cache of 8 MiB. A replay of over 16 MiB reads the history at least twice. A lookup with a large replay repeats its first 2 MiB, and waits for other such lookups.

**Tests.** The cases of `limits/test_long_histories.py`,
`test_updates_of_a_hot_row_stay_within_the_memory_limit_after_an_expiry`, the two cases on long histories in `limits/test_memory.py`,
`test_lookup_does_not_wait_for_the_replay_of_another_table` and `further_expiries_make_no_read_or_write_replay_a_refreshed_row`.
