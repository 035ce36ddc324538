# One load of two partial files lost the values of one

**Found by:** an independent test of the operator's tools (by a model).

**Symptom.** `prices.csv` and `costs.csv` were loaded into a table with `CHECK (price >= cost)`. Each row kept one old value. Files with different columns could also give one key two prices, and one was dropped without a conflict.

**Cause.** An update writes back the columns that share a check with its own, and the chunks of both files were concurrent. The search for repeated keys compared only files with equal columns.

**Fix.** Files with different columns are loaded one after another, with the token of the earlier ones. The search compares each column across all files that supply it.

**Cost.** Each set of columns waits until the previous one is visible, and a file is read once more for each set of files with which it shares a column.

**Tests.** `test_load_of_several_files.py`.
