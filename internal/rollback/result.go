package rollback

// MaxNameCount bounds each list of names in a Result.
const MaxNameCount = 1000

// RecordName identifies a record within its account.
type RecordName struct {
	Collection string `json:"collection"`
	Key        string `json:"key"`
}

// RecordNames is a number of records, with the names of the first MaxNameCount.
type RecordNames struct {
	Count int          `json:"count"`
	Names []RecordName `json:"records"`
}

func (n *RecordNames) add(name RecordName) { n.addAll(RecordNames{1, []RecordName{name}}) }

func (n *RecordNames) addAll(later RecordNames) {
	n.Count += later.Count
	n.Names = append(n.Names, later.Names[:min(len(later.Names), MaxNameCount-len(n.Names))]...)
}

// Result is what a rollback did to one account, or in a dry run would do.
type Result struct {
	Account string `json:"account"`
	// Restored records got their past value again, and Deleted ones did not exist then.
	Restored RecordNames `json:"restored"`
	Deleted  RecordNames `json:"deleted"`
	// Conflicts were put or deleted by someone else after the rollback began, and are left as they are.
	Conflicts RecordNames `json:"conflicts"`
}

// NewResult returns a Result without records.
func NewResult(account string) Result {
	none := RecordNames{Names: []RecordName{}}
	return Result{Account: account, Restored: none, Deleted: none, Conflicts: none}
}

// AddStep adds the records of a later step to total.
func AddStep(total, step *Result) {
	total.Restored.addAll(step.Restored)
	total.Deleted.addAll(step.Deleted)
	total.Conflicts.addAll(step.Conflicts)
}
