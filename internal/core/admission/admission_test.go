package admission

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
)

const testTimeMs = 1_800_000_000_000

func TestRequestIDWindow(t *testing.T) {
	oldestMs, newestMs := testTimeMs-record.RequestIDLifetime.Milliseconds(), testTimeMs+record.MaxRequestIDLead.Milliseconds()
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

func TestInheritedBytesAreBoundedAndExpire(t *testing.T) {
	var a Controller
	a.AddInherited(60, 100, time.Second)
	a.AddInherited(60, 100, 2*time.Second)
	if during, after := a.getInheritedBytes(2*time.Second+inheritancePeriod), a.getInheritedBytes(3*time.Second+inheritancePeriod); during != 100 || after != 0 {
		t.Errorf("got %d inherited bytes within the period and %d after it, expected 100 and 0", during, after)
	}
}
