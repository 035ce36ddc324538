# Views kept their literals outside every limit

An independent test of limits (by a model) ran 80 aggregations with constants of 1 MB. A node of 256 MiB then stayed nearly full, also after a restart, and other queries failed with `53200`.

**Cause.** Each of up to 512 views counted 16 KiB for its specification, whatever its size. The list of saved views kept a further copy for an hour.

**Fix.** A view counts four times its encoded specification, and each new view makes the cache evict. The list of saved views has only hashes, and a restore compares the specification in the file with its own.

**Cost.** A new view encodes its specification once. A query whose literals exceed the share of a view always scans.

**Test.** `limits/test_retained_literals.py`.
