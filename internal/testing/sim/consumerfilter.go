package sim

import (
	"slices"
	"strings"

	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
)

// selectFilter gives some consumers a filter that omits a part of the load.
func (w *workload) selectFilter() change.Filter {
	return drawOne(w.random, change.Filter{}, change.Filter{}, change.Filter{}, change.Filter{},
		change.Filter{AccountPrefix: "a1"}, change.Filter{Collections: []string{defaultCollection}},
		change.Filter{AccountPrefix: "a", Collections: []string{string(collectionNames[1])}})
}

// isSelected restates the rules of change.Filter.
func (c *consumer) isSelected(write record.Write) bool {
	return strings.HasPrefix(string(write.Account), c.filter.AccountPrefix) &&
		!strings.HasPrefix(string(write.Account), record.ReservedAccountPrefix) &&
		(write.DeleteAccount || len(c.filter.Collections) == 0 || c.selectOperations(write).OperationCount > 0)
}

// selectOperations returns write with only the operations in the consumer's collections.
func (c *consumer) selectOperations(write record.Write) record.Write {
	if len(c.filter.Collections) == 0 || write.DeleteAccount {
		return write
	}
	header, operations := record.WriteHeader{Account: write.Account}, []byte(nil)
	for _, operation := range write.Operations() {
		if slices.Contains(c.filter.Collections, string(operation.Collection)) {
			header.OperationCount++
			operations = record.AppendOperation(operations, &operation)
		}
	}
	return record.ViewWrite(append(record.AppendWriteHeader(nil, &header), operations...))
}
