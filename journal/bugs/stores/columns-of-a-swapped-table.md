# Sales and filters reached the wrong column after a swap

## Found by

An independent test of stores (by a model).

## Symptom

A pending value went to another column if the successor was copied before the swap, or if the cluster was restored after a later rename. A rename in the archived table moved the filter of the live one.

## Cause

The catalog stored the successor's alterations under the id of its copy, and looked them up by another. A backup had none of them. The filter used the last names of the former table, also those from after the swap.

## Fix

The catalog records the successor's column names and the former table at the time of the swap. A backup stores those column names.

It also stores the last names of a filter's columns in a dropped predecessor. A column that is renamed between two copies has [its own entry](column-renamed-between-two-copies.md).

## Tests

`stores/test_swapped_table_columns.py`.
