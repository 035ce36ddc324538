# The stalls of the main job on thirty machines

## Question

With 1.7e8 sales on each of thirty machines, commit 465115b8 made the main query wait for up to 216 s after ordinary events. The causes were fixed on local processes, which cannot hold 12 GB for each node.
Which of those waits remain on separate machines, what do the nodes do meanwhile, and is every answer exact?
