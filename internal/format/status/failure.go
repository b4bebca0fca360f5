package status

// Job names background work that can fail with no client there to see it.
type Job string

// The jobs.
const (
	JobMap        Job = "map"
	JobFlush      Job = "flush"
	JobRecovery   Job = "recovery"
	JobRead       Job = "read"
	JobCheckpoint Job = "checkpoint"
	JobCompaction Job = "compaction"
	JobCollection Job = "collection"
	JobDiskCache  Job = "disk_cache"
	// JobErasure fails by missing its deadline. Its attempts count as JobCompaction.
	JobErasure Job = "erasure"
)

// NoShard is the Shard of a Failure that concerns a whole node.
const NoShard = -1

// Failure is a job whose last attempt failed. Its component lists it until an attempt succeeds, or
// the job is no longer needed.
type Failure struct {
	Job   Job `json:"job"`
	Shard int `json:"shard"`
	// Object, unless empty, is the key of an object that is missing, damaged, stale or foreign.
	Object string `json:"object,omitempty"`
	// Method, unless empty, is that of a bucket request that keeps failing.
	Method  string `json:"method,omitempty"`
	Message string `json:"message"`
	// RefusesWrites says that the shard, or the whole node, refuses writes because of this failure.
	RefusesWrites bool `json:"refuses_writes,omitempty"`
}
