package client

import (
	"encoding/base64"
	"strconv"
	"strings"

	"github.com/wuhollow/qshard/internal/format/record"
)

// accountCursor is a position in the list of accounts, whose order depends on the shard count.
type accountCursor struct {
	name []byte
	// shardCount is 0 in the short form, which is the only one that cluster version 5 knows.
	shardCount int
}

// parseAccountCursor returns the zero accountCursor for "".
func parseAccountCursor(text string) (cursor accountCursor, _ error) {
	name, shardCount, isLong := strings.Cut(text, ".")
	var err error
	if cursor.name, err = base64.RawURLEncoding.DecodeString(name); err == nil && isLong {
		cursor.shardCount, err = strconv.Atoi(shardCount)
	}
	if err != nil || isLong && cursor.shardCount < 1 || text != "" && record.ValidateAccount(cursor.name) != nil {
		return cursor, record.Errorf(record.CodeInvalidArgument,
			"cursor %.64q does not come from a list of accounts", text)
	}
	return cursor, nil
}

func (c accountCursor) String() string {
	text := base64.RawURLEncoding.EncodeToString(c.name)
	if c.shardCount > 0 {
		text += "." + strconv.Itoa(c.shardCount)
	}
	return text
}

// checkOrder refuses a cursor that may come from a cluster with another shard count than that of table. A short one may
// come from the cluster's source.
func (c accountCursor) checkOrder(table *routeTable, trustsShortForm bool) error {
	switch {
	case c.shardCount == 0 && table.sourceID != "" && !trustsShortForm:
		return record.Errorf(record.CodeCursorExpired, "the cursor is from an earlier release, and may be from "+
			"this cluster's source, with another order of accounts; list them again")
	case c.shardCount != 0 && c.shardCount != len(table.owners):
		return record.Errorf(record.CodeCursorExpired, "the cursor is from a cluster with %d shards, and this one has "+
			"%d, and so another order of accounts; list them again", c.shardCount, len(table.owners))
	}
	return nil
}
