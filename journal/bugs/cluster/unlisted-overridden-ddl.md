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

That rule first applied to stored commits too. An independent, model-run test of upgrades showed that a losing view which an operator had renamed lost its later
grants, and that the views on it failed with `42P01`. A replacement of an earlier release, which its kind of drop entry identifies, now keeps the shared id.
Giving the id to the last replacement that still exists was rejected: a `DROP` of the winner would then move its grants to the loser, and break the views on that.

The alterations of a replaced view are listed and not applied. Applying them would change the names and owners that stored commits replay to.

## Cost

A commit id and a pointer in memory for each grant and alteration. Earlier concurrent statements are listed too. A losing view of an earlier release still shares the grants of the winner.

## Tests

`catalog/test_overridden_ddl.py` and `test_upgrade_keeps_the_grants_of_a_losing_replacement_of_a_view`.
