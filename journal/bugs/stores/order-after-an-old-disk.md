# A store's later sale can be visible before an earlier one after the loss of a disk

## Found by

A reading of the code (by a model).

## Symptom

A store forwards a sale, and is restored from an older disk. A gateway that is cut off from that sale takes and shows the next one. After the loss of a gateway's disk, later sales can also be visible until the store has resent the lost ones.

## Cause

The old disk does not know the earlier sale, so its batch names no dependency on it.

## Why it is open

**The restored store.** Take a store that restarts and reaches only a cut-off gateway. In one history its disk is current. In another it was copied, forwarded a sale to the other side, and was restored from that copy.
The store and the gateway have the same files and get the same messages in both. So the gateway either shows the next sale in both, or refuses it in both, and the brief lets no network partition refuse a write.

A build required a majority before the first receipt of each boot. The test below passed, and a store that had only restarted forwarded nothing to its cut-off gateway, which now takes its sales.
A power failure in a cut-off region is far more common than a restored disk, so that was dropped. A majority would not suffice either, because the earlier sale can be at a second cut-off gateway.

**The gateway's disk.** A commit can survive an earlier one on which it depends, if that is of another origin and becomes void. A fix is possible, and was not built: a gateway commits all unreplicated entries again when its origin changes.
Nothing is replicated while a region is cut off, so each change of the gateway there would copy the whole backlog, and list each insert after a read as a false conflict. The wrong order ends when the store reconnects.

## Tests

`test_sale_after_an_old_disk_is_not_visible_before_an_earlier_one`, an expected failure. The loss of a gateway's disk has no test of the order.
