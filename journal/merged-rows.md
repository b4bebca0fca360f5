# Merged rows, and what the memory cache admits

**Problem.** In `qshard-check capacity` a request cost more the longer a run lasted: 41, 51, 55 and 61 µs in four holds of 14 s. Lists were half of the owner's time.
A first page with random keys takes a few records from each of a shard's runs, and so a key block and a value block of each.
