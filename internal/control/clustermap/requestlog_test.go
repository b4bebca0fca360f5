package clustermap

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/wuhollow/qshard/internal/format/record"
)

func TestLoggedRequestNeverBecomesNewAgain(t *testing.T) {
	for _, intervalMs := range []uint64{0, 10, 10_000} {
		random, states := rand.New(rand.NewPCG(intervalMs, 0)), map[record.RequestID]RequestState{}
		var log RequestLog
		for count := range uint64(2 * MaxLoggedRequestCount) {
			var id record.RequestID
			binary.BigEndian.PutUint64(id[:], (count*intervalMs+random.Uint64N(100_000))<<16|count)
			if log.GetState(id) != RequestNew {
				continue
			}
			states[id] = RequestState(count % 2)
			log = log.Add(id, states[id])
			for id, expected := range states {
				if state := log.GetState(id); state != expected && state != RequestExpired {
					t.Fatalf("request %x has the state %d, expected %d or its expiry", id, state, expected)
				}
			}
		}
		if count := len(log.Entries); count == 0 || count > MaxLoggedRequestCount || log.HorizonMs == 0 {
			t.Errorf("the log has %d of %d requests, and the horizon %d", count, len(states), log.HorizonMs)
		}
	}
}
