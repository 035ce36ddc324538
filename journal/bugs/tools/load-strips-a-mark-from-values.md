# `rumordb load` removed U+FEFF from the first value of each CSV block

**Found by** an independent test of clients (by a model).

**Symptom.** Of 400,000 values that started with U+FEFF, 9 lost it.

**Cause.** Each block has its own `csv_core` reader, which strips a byte-order mark at its first read. The decoder has already stripped that of the file.

**Fix.** A new reader first gets a read that consumes nothing.

**Test.** `tools/test_load_leading_marks.py`.
