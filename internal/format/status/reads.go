package status

// ReadSource is the slowest source from which a read took bytes.
type ReadSource uint8

// The sources of reads.
const (
	SourceMemory ReadSource = iota
	SourceDisk
	SourceBucket
	ReadSourceCount
)

func (s ReadSource) String() string { return [ReadSourceCount]string{"memory", "disk", "bucket"}[s] }

// ReadStats describes a node's reads and its disk cache. Other nodes see zeros until an upgrade is finalized.
type ReadStats struct {
	// ReadP99Ms and LocalReadRatio cover the last whole second. The ratio is 1 without reads.
	ReadP99Ms      float64 `json:"read_p99_ms"`
	LocalReadRatio float64 `json:"local_read_ratio"`
	// OwnedWarmth and SuccessorWarmth are the shares of those shards' tables that are on disk, from 0 to 1.
	OwnedWarmth     float64 `json:"owned_warmth"`
	SuccessorWarmth float64 `json:"successor_warmth"`
	CacheBytes      int64   `json:"cache_bytes"`
	CacheLimitBytes int64   `json:"cache_limit_bytes"`
	// CacheNeededBytes is the limit with which both warmths reach 1.
	CacheNeededBytes int64 `json:"cache_needed_bytes"`
	IsCacheFilling   bool  `json:"cache_filling"`
}
