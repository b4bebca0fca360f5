package health

import (
	"github.com/wuhollow/qshard/internal/format/settings"
	"github.com/wuhollow/qshard/internal/format/status"
)

func (d *diagnosis) checkRetention() {
	if d.Map.Settings.HistoryRetention == settings.UnknownRetention {
		d.addProblem(status.KindUpgradeUnfinished, warning,
			"No history expires, because no running node had --history-retention at the finalization or restore.",
			"Run `qshard settings history-retention=DURATION`. The usual value is 72h. Older history is then deleted.")
	}
}
