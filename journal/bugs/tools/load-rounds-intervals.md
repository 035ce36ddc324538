# The loader rounded intervals and replaced invalid UTF-16

**Found by:** an independent, model-run test of backups and loads.

**Symptom.** `1.01 years` was stored as `1 year`, and a truncated UTF-16 file stored U+FFFD.

**Cause.** The check counted only the digits after the point. Replacement characters were checked only under `--encoding`.

**Fix.** Each fraction must be a whole number of months or microseconds of its unit. The check for replacements runs whenever a decoder
does, and `--allow-lossy` accepts them.

**Tests.** `test_value_that_cannot_be_stored_exactly_is_refused`, `interval_with_a_fraction_is_stored_exactly_or_refused`.
