# A large pull was repeated every 10 s

**Found by.** An independent, model-run test of layout changes and lost disks.

**Symptom.** A refill of one 50 MB commit over a slow link sent 220 MB.

**Cause.** The timeout of a pull ignored the progress of its reply.

**Fix.** Each chunk postpones the timeout, and has at most 256 KiB.

**Cost.** A pull has at most 768 KiB in flight between regions.

**Test.** `test_refill_over_a_slow_link_transfers_each_row_once`.
