# The guards of rotations, reload scripts and key changes have gaps

**Found by:** an independent, model-run test of those fixes. Its cases are in `catalog/test_rotations.py`, and the open ones are expected to fail.

| symptom | cause | state |
| --- | --- | --- |
| A rotation on both sides of a partition removed one side's rows, with conflicts | The session remembered a dropped name that another had used again | Fixed at no cost: the first DDL of a transaction forgets the names that exist |
| A late row is not listed in a second swap, after a copy before the rename or with a `DELETE`, or after another statement | The guard infers a rotation from declared names and from the last commit | Fixed by a [search for late writes](row-after-a-rotation.md) |
| The `DROP` removes older conflicts, with a warning, if a `VACUUM` follows the copy | It read them at the cut of the copy | Fixed at no cost: it reads them at the cut that it has seen |
| A rename and a copy in one commit make the `DROP` a false `concurrent_alteration` | That cut lacks the rename | Fixed by the same search |
| A script that drops and creates a table turns the rows of a concurrent `CREATE TABLE IF NOT EXISTS` into conflicts | It counts as a reload | Open, caused by the guard |
| A rename of a concurrently dropped staging table commits, if the old table was dropped earlier | Only a rename to an existing name is checked | Fixed: so is one to a name that the connection has dropped. Such a transaction must be repeated |
| An equal `INSERT` after a concurrent key change is not listed, and two equal key changes are a false `duplicate_key` | Replay does not know which key the current row came from | [Fixed](../writes/key-change-onto-equal-row.md) |

The guards stay, because the bugs that they cause are listed, and those that they fix were silent. No fix was tried for the open cases.

The rows of `CREATE TABLE IF NOT EXISTS` are in the table's first generation, and those of a reload in a generation of its own. A table reads one generation, so both cannot stay.
Starting that generation only at the script's first insert was considered and not built: it would turn the rows that any other client has inserted until then into conflicts.
