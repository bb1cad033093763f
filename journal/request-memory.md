# Requests on a small heap

## Problem

Under `-Xmx256m`, an edit of 490,000 nodes hung the peer. It keeps 199 MB alive, about 400 bytes a node,
so the collector ran without end and never raised the error that makes the peer exit. Separately, 150
stalled event streams could each buffer 2 MiB, more than the limit of direct memory.

## Choice

The limits follow the maximum heap (`MemoryLimits`). The number of JSON values bounds an edit while it is
parsed, before its nodes exist. On that heap, 200,000 bare nodes were saved in 2.3 s, and the limit admits about
that many.

A share of one budget for each event stream was rejected: streams that fill their share before others
arrive still add up to several times the budget, and large replies stall in the same way. One handler
counts the unsent bytes of all connections instead, and closes those that have the most.
