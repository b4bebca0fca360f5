# Staged lookups

**Problem.** A worker spent about 7 µs a request of the uniform mix in finding tables, partitions, accounts and memtable rows, nearly all in dependent misses of the processor's caches.

**Design.** `reader.Batch` takes each step of those searches for all lookups of a worker's batch before the next.
