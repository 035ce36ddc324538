# Deleted keys stay, and a losing insert outlives the winner (not fixed)

**Found by** an independent, model-run comparison of the documents with their earlier versions. The fixes below were rejected by reasoning, and none was built.

## A deletion stays for good, with its primary key

The proposal was to drop a deletion once all members hold it. But a node that was removed as dead can return at any time with an earlier, concurrent insert of
the key, and a member can return with an old copy of its disk that has the row but not the deletion. In the first case the deleted row returns without a conflict.
In the second, that replica shows it. A fix needs a horizon below which an old disk is copied anew and an imported write is a conflict, which changes
recovery and the conflict rule. `test_vacuum_erases_the_key_of_a_deleted_row` is expected to fail.

## An insert that lost to a concurrent write takes effect when that expires

This needs an insert with a live time that the expiry has not seen, which is now one at a node that was cut off, or one made after the winner was due. The proposal was to discard
the loser with the winner. The loser can arrive at any later time, so every expired key would need a permanent marker, and disk use would no longer level
off. It would also discard an acknowledged row that has not expired, where today's result is that of an insert just after the expiry. We kept the rule.
