# Grants, policies and alterations lost without a conflict

Found by a model's comparison of the documents with the requirements. The cases of views come from an independent, model-run test of clients.

## How it showed

A `GRANT` beside a `REVOKE`, the shorter of two retention policies, and a change of a table, column or role beside its `DROP` had no effect and no conflict.
`CREATE OR REPLACE VIEW` undid a concurrent `RENAME`, `OWNER TO`, `COMMENT` or `DROP` in the same way. After two concurrent replacements, a later `GRANT` on the view
also opened the losing definition.

## Cause

The catalog kept only the result of these merges. A replacement drops the view and creates another with its privilege id, which all concurrent ones then shared.

## Fix

The catalog keeps each change until a removal of its target has seen it. Those that remain for a removed target are `concurrent_alteration` or
`concurrent_role_change`, and so is a policy that does not apply. Only the last replacement of a view has its privilege id.

The alterations of a replaced view are listed and not applied. Applying them would change the names and owners that stored commits replay to.

## Cost

A commit id and a pointer in memory for each grant and alteration. Earlier concurrent statements are listed too, and an existing losing view loses its grants.

## Tests

`test_overridden_ddl.py`.
