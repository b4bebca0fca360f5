package importer

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestImportContinuesAfterLongLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		padLine := func(key string, sizeBytes int) string {
			line := strings.TrimSpace(formatLine("a", key, "v"))
			return line + strings.Repeat(" ", sizeBytes-len(line))
		}
		text := padLine("1", maxLineBytes) + "\r\n" + padLine("2", maxLineBytes+1) + "\n" +
			padLine("3", 2*maxLineBytes+100) + "\n" + formatLine("a", "4", "v") + "{bad\n" + padLine("6", 100)
		var badLines []int64
		counts, err := importText(t, Config{Writer: newFakeCluster(t), OnBadLine: func(err *LineError) {
			badLines = append(badLines, err.Line)
		}}, text)
		if err != nil || counts != (Counts{Put: 3, Bad: 3}) || !slices.Equal(badLines, []int64{2, 3, 5}) {
			t.Errorf("error %v, counts %+v, bad lines %v; expected 3 puts and bad lines 2, 3 and 5",
				err, counts, badLines)
		}
	})
}

func TestLowRateBoundsEachSecond(t *testing.T) {
	const lineCount, rate = 100, 5
	for _, accountCount := range []int{1, lineCount} {
		synctest.Test(t, func(t *testing.T) {
			var text strings.Builder
			for index := range lineCount {
				text.WriteString(formatLine(fmt.Sprint("a", index%accountCount), fmt.Sprint(index), "v"))
			}
			cluster, startTime := newFakeCluster(t), time.Now()
			cluster.decide = func(writeNumber int) error {
				if elapsed := time.Since(startTime); float64(writeNumber) > rate*elapsed.Seconds()+1.5 {
					return fmt.Errorf("write %d began after only %v", writeNumber, elapsed)
				}
				return nil
			}
			_, err := importText(t, Config{Writer: cluster, Rate: rate}, text.String())
			if err != nil || cluster.writeCount != lineCount {
				t.Errorf("%d accounts: error %v after %d writes, expected %d writes of one line",
					accountCount, err, cluster.writeCount, lineCount)
			}
		})
	}
}
