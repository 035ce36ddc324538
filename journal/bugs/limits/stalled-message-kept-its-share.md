# A client that stalled inside a large message made all other large messages fail

**Found by:** an independent test of the fixes to limits and access (by a model).

**Symptom.** At a node of 256 MiB, a client sent 1 kB of a message of 60 MB and stalled. Every other message above 1 MiB failed with `53200` after 10 s, although the node used 18 MiB. No release has this bug.

**Cause.** A message took the share of its announced length at its header, and nothing bounded the time for the rest.

**Fix.** A message that grows by less than 64 KiB in a second keeps only the share of its received bytes beyond 1 MiB. It waits for its whole share again once those 64 KiB have arrived.

**Rejected.** Returning the whole share would let each of many stalled clients fill a buffer as the only admitted one. A timeout for a single byte would let a trickling client keep its share.

**Cost.** One timer for each 64 KiB of a large message. A message that resumes can fail with `53200`.

**Tests.** `limits/test_large_messages.py`.
