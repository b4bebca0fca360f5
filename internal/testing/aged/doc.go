// Command aged is the main benchmark: reads and writes on a data set whose records are in tables.
// docs/performance.md has its commands and results.
//
// The data set is kept under dist/aged (--data-dir). A run works on hard links to it, and so never
// changes it. Delete it after a change to the table format or the compaction policy. --output FILE
// appends each --interval as JSON, and the report command merges such files.
//
// # The data set
//
//   - For each of 6 nodes: 667,000 accounts, 68 shards, 92 GETs a second, 1 GiB of memory, and disk
//     cache for a third of its stored bytes.
//   - Records: 50 an account on average, log-normal with σ = 2, written within a random part of one
//     year.
//   - Values: Likes (1/2), follows (1/3) and posts (1/6) in the JSON of the AT Protocol, 250 bytes on
//     average.
//
// The builder feeds each shard's records to the real storage engine in time order, under a virtual
// clock at the brief's write rate, and then lets it idle. So a shard has the runs that its checkpoints
// and merges would have left. No record is overwritten or deleted.
//
// # The load
//
// Each node gets 1,000 writes a second with Poisson arrivals, and two reads for each. Accounts are
// drawn by Zipf 0.99, independently of their size. Half of the reads list the newest 10 records of a
// collection, and half get one of those. 0.3% instead list or get at a record drawn from the whole
// data set. Latency counts from the scheduled time, and a failed request counts as 20 s.
//
// Every value is compared with the expected bytes. A list must hold every record that was acknowledged
// before it was sent, in order, and none that was refused. A wrong answer is printed at once, and
// gives exit code 1.
//
//   - cold-start: Always first: from the moment that the nodes, started with empty disks, are ready.
//   - steady, spike: The load above, and three times that.
//   - uniform: The spike, on uniformly drawn accounts.
//   - history-lists, history-gets: Only such reads, 15 a second for each node, to count their GETs.
//   - rolling-restart: Each node is stopped and started when the cluster is ready.
//   - drain, kill: One node is drained, or gets SIGKILL. A further phase measures its return. kill
//     reports its shards apart.
//
// GETs are counted at the stand-in, so they include those of merges and cache warming.
//
// A load keeps about 150 bytes for each collection that it has written, and must be the only writer of
// its range. It checks the values of an earlier load's records, but does not require them to exist.
//
// # Rollback and backup
//
// The rollback command overwrites a random record of each account, deletes its newest and adds one. It then
// rolls the accounts back, and compares their exports with the data set. Give a concurrent load another
// range. The compare command reads all tables of a restored cluster and of its source.
package main
