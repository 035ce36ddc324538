# One slow clock emptied the recycle bin if another node was down

**Found by:** an independent test (by a model) of the fix for a jumping clock, which had caused it. No release has it.

**Symptom.** With one of three clocks two days behind and a second node down, a truncated table was purged within 20 s of that node's return.

**Cause.** The start of the period was the time that a majority of the clocks had reached. With two reports of three, that is the slower clock.

**Fix.** The start is the time that a majority has not passed. The end still uses the lower bound, so a wrong clock can only lengthen the period.

**Test.** `storage/test_slow_clock_purges.py`.
