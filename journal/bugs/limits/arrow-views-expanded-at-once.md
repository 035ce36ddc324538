# An Arrow stream of 7 MB took a node past twice its memory limit

**Found by:** an independent test of outside formats (by a model).

**Symptom.** After a join, Polars writes 300,000 views of one text of 4,000 bytes. The node expanded them to 1.2 GB at once.

**Cause.** The reservation was a multiple of the received bytes, but views and run ends share bytes.

**Fix.** The decoder measures the expanded size of each such row, and slices the batch into parts of 1 MiB, which are converted one at a time. It refuses buffers that overlap, and lists with more elements than the body has bits.

**Cost.** One pass over the lengths of such columns. Other streams are unchanged.

**Test.** `test_arrow_string_views_stay_within_the_memory_limit` in `limits/test_copy_streams.py`.
