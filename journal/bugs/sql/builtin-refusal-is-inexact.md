# The refusal of functions that a built-in one hides is too wide, and too narrow

**Found by:** an independent test of the fixes to limits and access (by a model).

**Symptom.** `CREATE FUNCTION util.age(date)` fails with `0A000`, although release 465115b8 runs `util.age(...)` correctly. With a defined `log(text)`, `log('100')` returns the built-in 2, where PostgreSQL calls the defined function.

**Cause.** `CREATE FUNCTION` tries its declared parameter types against the built-in functions, whatever its schema. A call tries the built-in function first, and that accepts an untyped literal.

**Fix.** `CREATE FUNCTION` also tries an untyped value for each parameter of a character type, which PostgreSQL would prefer for a literal. So `log(text)` is refused with `0A000`.
Preferring a defined function for a literal would let a role capture the calls of others.

**Cost.** Such a function needs another name. One that is already stored keeps its behavior: it takes a typed text, and the built-in function takes a literal.

**Open.** The refusal still applies to all schemas. Allowing those outside the creator's search path would bring back the [silent wrong call](builtin-hid-a-defined-function.md) in each session that has the schema in its path.

**Tests.** `test_untyped_literal_selects_a_defined_function_of_text`, and an expected failure, in `sql/test_function_resolution.py`.
