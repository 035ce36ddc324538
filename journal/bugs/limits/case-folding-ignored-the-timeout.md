# A case-insensitive regular expression kept a thread busy after its timeout

**Found by:** an independent test of the fixes to limits and access (by a model).

**Symptom.** `SELECT 'a' ~* repeat('[\u0001-\uffff]', 20000)` failed with `57014` after its timeout, but its thread computed for another 40 s. On a node with one query thread, no other query ran.

**Cause.** The translation converted the case of every character of each range, and never checked for cancellation.

**Fix.** It checks for cancellation and for memory at each member of a bracket expression. A range visits only its entries in a table of the characters that have another case.

**Tests.** `limits/test_pattern_compilation.py`.
