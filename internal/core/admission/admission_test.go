package admission

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
)

const testTimeMs = 1_800_000_000_000

func TestRequestIDWindow(t *testing.T) {
	oldestMs := testTimeMs - record.RequestIDLifetime.Milliseconds()
	newestMs := testTimeMs + record.MaxRequestIDLead.Milliseconds()
	for timeMs, expected := range map[int64]record.Code{
		0: record.CodeRequestExpired, oldestMs - 1: record.CodeRequestExpired, oldestMs: record.CodeOK,
		newestMs: record.CodeOK, newestMs + 1: record.CodeInvalidArgument, 1<<48 - 1: record.CodeInvalidArgument,
	} {
		var id record.RequestID
		binary.BigEndian.PutUint64(id[:], uint64(timeMs)<<16)
		actual := record.CodeOK
		if failure := CheckRequestID(id, testTimeMs); failure != nil {
			actual = failure.Code
		}
		if actual != expected {
			t.Errorf("timestamp %d: got %v, expected %v", timeMs, actual, expected)
		}
	}
}

func beginTestRequest(c *Controller, shard *Shard, account string, now time.Duration) Request {
	return c.BeginRequest(shard, []byte(account), record.HashAccount([]byte(account)), now)
}

func TestAccountsLeaveCapacityInTheirShard(t *testing.T) {
	var c Controller
	var shard Shard
	var grants []Grant
	for _, account := range []string{"a", "b", "c"} {
		request, freeCost := beginTestRequest(&c, &shard, account, 0), minShardCost-shard.pendingCost
		for shard.HasCapacity(request.GetAccountHash()) {
			grants = append(grants, request.Start(1000, 0))
		}
		if left := float64(minShardCost-shard.pendingCost) / float64(freeCost); left < 0.45 || left > 0.5 {
			t.Errorf("account %s left %.2f of what was free, expected about half", account, left)
		}
	}
	for _, grant := range grants {
		shard.Release(grant, 0)
	}
	if shard.pendingCost != 0 || len(shard.pendingByAccount) != 0 {
		t.Errorf("%+v is left after all requests have ended", shard)
	}
}

// A checkpoint frees memory only 7 s after the write, as with PUTs of 2 s.
func TestImportsLeaveMemoryForOtherAccounts(t *testing.T) {
	const limitBytes, reserveBytes, importerCount, checkpointMs = 45 << 20, 9 << 20, 5, 7000
	var c Controller
	var shard Shard
	var usedBytes, importedBytes int64
	writtenBytes := make([]int64, 60_000)
	for ms := range writtenBytes {
		write := func(account string, sizeBytes int64) bool {
			load := Load{
				Buffer:    Memory{FreeBytes: 1 << 30},
				Memtables: Memory{FreeBytes: limitBytes + reserveBytes - usedBytes, ReserveBytes: reserveBytes},
			}
			if beginTestRequest(&c, &shard, account, time.Duration(ms)*time.Millisecond).AdmitWrite(
				int(sizeBytes), &load) != nil {
				return false
			}
			usedBytes, writtenBytes[ms] = usedBytes+sizeBytes, writtenBytes[ms]+sizeBytes
			return true
		}
		if ms >= checkpointMs {
			usedBytes -= writtenBytes[ms-checkpointMs]
		}
		if write(fmt.Sprint("importer", ms%importerCount), 256<<10) {
			importedBytes += 256 << 10
		}
		if !write(fmt.Sprint("user", min(ms%10, 1)*ms), 1000) {
			t.Fatalf("a light account was refused after %d ms, with %d bytes in use", ms, usedBytes)
		}
	}
	if expected := int64(len(writtenBytes)) / checkpointMs * limitBytes * 3 / 4; importedBytes < expected {
		t.Errorf("%d bytes were imported, expected at least %d", importedBytes, expected)
	}
}

func TestFloodOfStalledShardLeavesMemoryForLightAccount(t *testing.T) {
	for _, floodBytes := range []int{100, 32 << 10, 500_000} {
		var c Controller
		var shard Shard
		load := Load{
			Buffer: Memory{FreeBytes: 1 << 30}, Memtables: Memory{FreeBytes: 2 << 20, ReserveBytes: 1 << 20},
			IsStalled: true,
		}
		for now := time.Duration(0); now < 90*time.Second; now += 50 * time.Millisecond {
			admitWrite := func(account string, sizeBytes int) bool {
				isAdmitted := beginTestRequest(&c, &shard, account, now).AdmitWrite(sizeBytes, &load) == nil
				if isAdmitted {
					load.Memtables.FreeBytes -= int64(sizeBytes)
				}
				return isAdmitted
			}
			for index := range 50 {
				admitWrite(fmt.Sprint("flood", index), floodBytes)
			}
			if now%time.Second == 0 && !admitWrite("light", 100) {
				t.Fatalf("beside writes of %d bytes, the light account was refused after %v", floodBytes, now)
			}
		}
	}
}
