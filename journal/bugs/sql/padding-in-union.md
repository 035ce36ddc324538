# A UNION of CHAR and VARCHAR returns either padding

Found by an independent, model-run test of clients, and reproduced against PostgreSQL 15.

**How it shows.** Of the equal values `'a   '` and `'a '`, the union returned any. PostgreSQL returns that of the left query. The same holds for `'1
day'` and `'24 hours'`.

**Cause.** The window that removes duplicates had no sort key.

**Fix.** It sorts by the index of the branch.

**Cost.** One more sort key in such unions.

**Test.** In `sql/test_types.py`: `test_union_keeps_the_padding_of_its_left_query`.
