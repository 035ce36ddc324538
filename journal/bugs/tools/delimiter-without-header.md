# A file without a header was split at the wrong delimiter

**Found by:** an independent, model-run test of backups and loads.

**Symptom.** `A-1;2,49` was stored as `('A-1;2', 49.00)`. A space after each delimiter became part of the value, with the quotes.

**Cause.** Of the delimiters that gave the column count, the comma won. The detected spaces were not passed on.

**Fix.** The split whose values fit the columns' types and has the fewest stray quotes wins, and a tie is an error that names `--delimiter`.
Making every equal count an error would have refused `1,Tea; green`, which loaded correctly.

**Tests.** `test_file_without_header_is_not_split_at_the_wrong_delimiter`, `test_file_without_header_ignores_a_space_after_each_delimiter`,
`file_without_header_is_split_into_a_row_of_the_table`.
