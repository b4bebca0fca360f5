package main

const (
	changesFile = "storage/changes.go"
	pollFile    = "core/changefeed/poll.go"
)

var changeMutations = []mutation{
	replace("emit-changes-before-flush", changesFile, "	s.history.keepsTailUntil = ", `
		defer func(durable record.Position) { s.durable = durable }(s.durable)
		s.durable = s.applied
		s.history.keepsTailUntil = `),
	replace("emit-changes-of-deleted-account", changesFile, "case deletionIndex == 0:", "case true:"),
	replace("repeat-stored-change", changesFile,
		"Position().Index > query.AfterIndex", "Position().Index >= query.AfterIndex"),
	replace("skip-change-after-full-page", changesFile,
		"page.EndIndex, page.HasMore = index-1, true", "page.EndIndex, page.HasMore = index, true"),
	disable("ignore-stored-deletions", "storage/intervals.go", "!s.history.hasStoredDeletions"),
	replace("omit-loss-change", pollFile, "return all[first:end]", "return nil"),
	disable("emit-unconfirmed-changes", pollFile, "len(section.Items) > 0"),
}
