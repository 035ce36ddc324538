# An increment that cannot read its row rounds its amount (open)

## Symptom

Found by a model-run review of the journal. At an isolated node, `price = price - 0.125` turns 1.00 into 0.87. PostgreSQL and a connected node store 0.88.
An exact column differs only if the amount ends in exactly half a unit and the sum has the other sign. By reading, a `REAL` can differ in its last bit
if the amount is not one constant.

## Cause

A commit holds the amount in the column's type. Without the row, the amount is computed as the sum with 0, whose tie rounds away from zero.

## Fix

None, and none was built. The direction of the tie depends on the sign of the stored value, so replicas must round it. That needs a new kind of assignment
in commits and key summaries. Rounding each tie upward would be right for positive sums and wrong for negative ones, and a refusal would refuse a write in a partition.

## Cost

None.

## Tests

`test_isolated_node_rounds_the_sum_of_an_increment_and_not_its_amount`, which is expected to fail.
