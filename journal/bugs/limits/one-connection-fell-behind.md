# The commits of one node fell behind by 34 s

[The fourth run on 300 machines](../../design/where-the-time-goes.md#what-failed-in-the-fourth-run) (by a model) reported this for n4. It was the queue of one connection in the driver, and nothing was changed.

The driver sends the baskets of a store through one connection, each after the acknowledgement of the previous one, and measures from the time when a basket was due. The largest store has 0.8% of the sales.
With two others, it gives connection 1 of each region 18.4 baskets a second, and that connection is at n3, n4 or n5.

The 4,999 commits of n4 that took over 1.5 s were due at 18.3 a second, and ended one after another at 16.4 a second. In each 20 s of that time, other commits of n4 took 35 ms, and its own metric had a mean of 41 to 44 ms.
A commit waits for a copy in another region, so 30 ms are the least, and this connection falls behind above a mean of 54 ms. Its mean was 61 ms. I did not establish why that exceeds the node's mean.
