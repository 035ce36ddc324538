# Valid view options and DROP OWNED were syntax errors

**Finder.** Model-run work on other bugs.

**How it shows.** `WITH (security_barrier)`, `WITH CHECK OPTION` and `DROP OWNED` failed with `42601`.

**Cause.** `sqlparser` requires a value for each view option, and does not know the other two.

**Fix.** `sql/src/tokens.rs` appends `= true` to the two Boolean view options, and refuses the others by name with `0A000`.

**Cost.** None.

**Test.** `test_view_option_without_a_value_is_true` and `test_check_option_and_drop_owned_are_refused`.
