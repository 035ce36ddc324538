# Where the time goes at full size

## Question

The target is 5e10 sales on 300 machines. [Thirty machines](two-years-on-thirty-machines.md) had those rows each, but a tenth of the fan-out, of the writes and of the chances of a slow machine,
and 17 times the items for each owner. Only the full size can tell how far the main query is from the hardware's limit there, and whether its time is computation, a long tail or coordination.
