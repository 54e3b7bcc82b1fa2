# Yielding to late writes

## Questions for a fleet

One machine has no jitter, and its cores are always the limit. A fleet of 64 full shards should show:

1. Does the release slow down from night to night beside writes, and does a restart of its workers undo that?
2. How short can the standing queue be before the night gets slower, and what does a small query gain by it?
