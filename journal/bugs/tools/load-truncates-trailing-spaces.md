# A load silently truncated trailing spaces

**Finder.** Model-run work on other bugs; reproduced with CSV input.

**How it shows.** `rumordb load` stored `'ab  '` in a `VARCHAR(3)` as `'ab '`, although docs/loading.md promises that no value is truncated silently.

**Cause.** Values are parsed as `COPY` parses them, which removes excess spaces, and `is_lossless` had no rule for texts.

**Fix.** Such a value is `22001`, unless `--allow-lossy` is given. The spaces of a `CHAR(n)` are padding, and are still removed.

**Cost.** A file with fields that are padded beyond their column's length needs that option.

**Test.** `test_load_does_not_truncate_the_trailing_spaces_of_a_varchar`.
