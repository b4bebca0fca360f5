package bench

import (
	"errors"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
)

// scriptedGetter fails each read with the next of its errors.
type scriptedGetter []error

func (g *scriptedGetter) GetAsync(_, _, _ string, _ time.Time, done func(client.Record, error)) {
	err := (*g)[0]
	*g = (*g)[1:]
	done(client.Record{}, err)
}

func TestRefusedReadBackIsRetriedUntilItsDeadline(t *testing.T) {
	for timeout, expected := range map[time.Duration]error{time.Hour: client.ErrNotFound, 0: client.ErrBufferFull} {
		getter := &scriptedGetter{client.ErrBufferFull, client.ErrBufferFull, client.ErrNotFound}
		results := make(chan error, 1)
		getWithRetries(getter, "a", "c", "k", time.Now().Add(timeout), func(_ client.Record, err error) {
			results <- err
		})
		if err := <-results; !errors.Is(err, expected) {
			t.Errorf("a timeout of %v gave %v, expected %v", timeout, err, expected)
		}
	}
}
