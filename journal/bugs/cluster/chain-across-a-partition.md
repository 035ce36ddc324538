# A session that alternated between regions froze visibility after a heal

**Found by.** An independent, model-run test of slow links.

**Symptom.** With a round trip of 40 ms, 5,870 such commits were published at 48 a second. No node showed any new write for two minutes.

**Cause.** Each holder published only up to its first missing dependency, and learned of the next link by a message.

**Fix.** The lowest node of a chain of 16 or more links asks the others for their pushed commits and up to 2,048 dependencies of each
origin, four times a second. It publishes the greatest cut among them.

**Cost.** Two further messages, only while such a chain exists.

**Test.** `a_chain_of_commits_across_a_partition_is_published_soon_after_the_heal` in the simulator;
`test_session_that_alternated_between_regions_does_not_hide_other_writes_after_a_heal`.
