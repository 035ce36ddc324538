# A store's later sale can be visible before an earlier one after the loss of a disk

## Found by

A reading of the code (by a model).

## Symptom

A store forwards a sale, and is restored from an older disk. A gateway that is cut off from that sale takes and shows the next one. After the loss of a gateway's disk, later sales can also be visible until the store has resent the lost ones.

## Cause

The old disk does not know the earlier sale, so its batch names no dependency on it.

## Why it is open

A store cannot tell a restored disk from a restart. A gateway would have to reach a majority after each start of a store. That was not built.

## Tests

`test_sale_after_an_old_disk_is_not_visible_before_an_earlier_one`, an expected failure. The loss of a gateway's disk has no test of the order.
