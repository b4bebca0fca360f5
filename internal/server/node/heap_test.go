package node

import (
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/wuhollow/qshard/internal/task/tasktest"
)

func TestHeapGuardRefusesWritesUntilCollectionFreesMemory(t *testing.T) {
	debug.FreeOSMemory()
	executor := new(tasktest.Executor)
	guard := newHeapGuard(executor, memoryBudget{runtimeBytes: 100 << 20})
	held := make([]byte, 72<<20)
	runtime.GC()
	if !guard.hasRoom(1<<10) || guard.hasRoom(4<<20) || guard.hasRoom(4<<20) {
		t.Error("expected room for only the small write")
	}
	runtime.KeepAlive(held)
	if count := executor.CountTasks(); count != 1 {
		t.Fatalf("two refusals started %d collections, expected 1", count)
	}
	executor.RunTasks()
	if executor.Time += heapSampleInterval; !guard.hasRoom(4 << 20) {
		t.Error("the large write is refused after the memory was freed")
	}
}
