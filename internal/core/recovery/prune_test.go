package recovery

import (
	"testing"

	"github.com/wuhollow/qshard/internal/core/logstream"
)

func TestEmptyAnswersHaveTheSizeThatListingsRelyOn(t *testing.T) {
	if sizeBytes := len(EncodeAnswers(7, nil)); sizeBytes != logstream.EmptyAnswersBytes {
		t.Errorf("empty answers have %d bytes, expected %d", sizeBytes, logstream.EmptyAnswersBytes)
	}
}
