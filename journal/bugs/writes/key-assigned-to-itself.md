# `SET id = id` was refused

## Symptom

A lead of a model-run review. At an isolated node, `UPDATE items SET id = id, ... WHERE id = 1` failed with `58R01`. In `ON CONFLICT DO UPDATE` the assignment always failed with `0A000`.

## Cause

Any expression for a key column counted as a change of the key, which needs the stored row.

## Fix

The planner drops the assignment of a key column to itself.

## Cost

None.

## Tests

`test_isolated_node_accepts_the_assignment_of_a_key_to_itself`.
