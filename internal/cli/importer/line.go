package importer

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"regexp"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/jsonl"
	"github.com/wuhollow/qshard/internal/format/record"
)

// change is what one line asks for.
type change struct {
	account   string
	operation client.Operation
	// isAccountDeletion marks a change that has no operation.
	isAccountDeletion bool
}

// errNoCommit is the result of a Jetstream event that changes no record.
var errNoCommit = errors.New("the event has no commit")

// directiveName matches the members that ask for something other than a plain put of the value.
var directiveName = regexp.MustCompile(
	`^if[A-Z]|(?i:^(if[_-].*|op|operations?|expires[_-]?(in|at)|delete|deleted|(value[_-]?|content[_-]?)?encoding)$)`)

// inputLine is the union of both formats.
type inputLine struct {
	// Account is a string in a record line, and an object in a Jetstream account event.
	Account     jsontext.Value `json:"account"`
	Collection  *string        `json:"collection"`
	Key         *string        `json:"key"`
	Value       *string        `json:"value"`
	ValueBase64 *string        `json:"value_base64"`
	ExpiresAt   *string        `json:"expires_at"`

	DID    *string          `json:"did"`
	Commit *jetstreamCommit `json:"commit"`
	Kind   jsontext.Value   `json:"kind"`
	// Time is unused. Naming it keeps Others empty for an ordinary event.
	Time jsontext.Value `json:"time_us"`

	// Others is an object of the remaining members.
	Others jsontext.Value `json:",embed"`
}

type jetstreamAccount struct {
	DID    string `json:"did"`
	Active bool   `json:"active"`
	Status string `json:"status"`
}

type jetstreamCommit struct {
	Operation  string         `json:"operation"`
	Collection string         `json:"collection"`
	RecordKey  string         `json:"rkey"`
	Record     jsontext.Value `json:"record"`
}

// parseLine returns a change that satisfies the data model and shares no memory with text. The
// decoder refuses invalid UTF-8 and duplicate members, either of which could alter data silently.
func parseLine(text []byte) (change, error) {
	var line inputLine
	if err := json.Unmarshal(text, &line); err != nil {
		return change{}, describeJSONError(err)
	}
	var parsed change
	var err error
	hasRecordMember := cmp.Or(line.Collection, line.Key, line.Value, line.ValueBase64) != nil
	switch {
	case hasRecordMember && line.Commit != nil:
		err = errors.New(`the line has both "commit" and the members of a record`)
	case !hasRecordMember && line.ExpiresAt != nil:
		err = errors.New(`the line has "expires_at", but no record`)
	case hasRecordMember:
		parsed, err = line.parseRecord()
	case line.DID != nil:
		parsed, err = line.parseEvent()
	default:
		err = errors.New(
			`expected a record with "account", "collection", "key" and "value", or a Jetstream event with "did"`)
	}
	if err != nil {
		return change{}, err
	}
	return parsed, parsed.validate()
}

func (l *inputLine) parseRecord() (change, error) {
	var parsed change
	switch {
	case l.Account.Kind() != '"':
		return parsed, errors.New(`"account" is missing or is not a string`)
	case l.Collection == nil:
		return parsed, errors.New(`"collection" is missing`)
	case l.Key == nil:
		return parsed, errors.New(`"key" is missing`)
	case (l.Value == nil) == (l.ValueBase64 == nil):
		return parsed, errors.New(`expected exactly one of "value" and "value_base64"`)
	}
	if err := l.refuseDirectives(); err != nil {
		return parsed, err
	}
	parsed.operation = client.Operation{Collection: *l.Collection, Key: *l.Key}
	err := json.Unmarshal(l.Account, &parsed.account)
	if l.Value != nil {
		parsed.operation.Value = []byte(*l.Value)
	} else {
		parsed.operation.Value, err = base64.StdEncoding.DecodeString(*l.ValueBase64)
		if err != nil {
			err = fmt.Errorf(`"value_base64": %w`, err)
		}
	}
	return parsed, cmp.Or(err, jsonl.ParseExpiry(&parsed.operation, nil, l.ExpiresAt))
}

// refuseDirectives lets a line carry annotations, but no instruction that the import would ignore.
// Conditions are not honored, because a resumed import repeats lines and must give the same records.
func (l *inputLine) refuseDirectives() error {
	if len(l.Others) == 0 {
		return nil
	}
	var members map[string]jsontext.Value
	if err := json.Unmarshal(l.Others, &members); err != nil {
		return err
	}
	for name, value := range members {
		switch string(value) {
		case "null", "false", `"put"`, `"utf-8"`:
		default:
			if directiveName.MatchString(name) {
				return fmt.Errorf("%.64q is not supported: "+
					"an import applies each line unconditionally, and stores its value as it is", name)
			}
		}
	}
	return nil
}

// parseAccountEvent ignores the statuses that can be reversed, such as "deactivated" and "takendown".
func (l *inputLine) parseAccountEvent() (change, error) {
	if l.Account.Kind() != '{' {
		return change{}, errNoCommit
	}
	var account jetstreamAccount
	switch err := json.Unmarshal(l.Account, &account); {
	case err != nil:
		return change{}, errors.New(`in "account", expected "did" and "status" to be strings and "active" a boolean`)
	case account.Status != "deleted":
		return change{}, errNoCommit
	case account.Active:
		return change{}, errors.New(`"account.status" is "deleted", but "account.active" is true`)
	case cmp.Or(account.DID, *l.DID) != *l.DID:
		return change{}, errors.New(`"account.did" differs from "did"`)
	}
	return change{account: *l.DID, isAccountDeletion: true}, nil
}

func (l *inputLine) parseEvent() (change, error) {
	if err := l.refuseDirectives(); err != nil {
		return change{}, err
	}
	commit := l.Commit
	if commit == nil && string(l.Kind) == `"commit"` {
		return change{}, errors.New(`"commit" is missing, but "kind" is "commit"`)
	}
	if commit == nil {
		return l.parseAccountEvent()
	}
	operation := client.Operation{Collection: commit.Collection, Key: commit.RecordKey}
	switch commit.Operation {
	case "create", "update":
		if len(commit.Record) == 0 || commit.Record.Kind() == 'n' {
			return change{}, fmt.Errorf(`"commit.record" is missing, but "commit.operation" is %q`, commit.Operation)
		}
		operation.Value = commit.Record
	case "delete":
		operation.Delete = true
	default:
		return change{}, fmt.Errorf(`"commit.operation" is %.64q, expected "create", "update" or "delete"`,
			commit.Operation)
	}
	return change{account: *l.DID, operation: operation}, nil
}

// validate applies the server's checks here, where the line is known and no other shares its fate.
func (c *change) validate() error {
	if c.isAccountDeletion {
		return record.ValidateAccount([]byte(c.account))
	}
	if len(c.operation.Value) > record.MaxValueBytes {
		return record.Errorf(record.CodeTooLarge, "value has %d bytes, the limit is %d",
			len(c.operation.Value), record.MaxValueBytes)
	}
	operation := record.Operation{
		Collection: []byte(c.operation.Collection), Key: []byte(c.operation.Key), Value: c.operation.Value,
		Delete: c.operation.Delete, ExpiresAtMs: record.ConvertExpiry(c.operation.ExpiresAt),
	}
	return cmp.Or(record.ValidateAccount([]byte(c.account)), operation.Validate(0))
}

// describeJSONError words err in terms of the input, not of Go types.
func describeJSONError(err error) error {
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		return fmt.Errorf("invalid JSON at byte %d: %w", syntax.ByteOffset+1, syntax.Err)
	}
	semantic, ok := errors.AsType[*json.SemanticError](err)
	switch {
	case !ok:
		return err
	case semantic.JSONPointer == "":
		return errors.New("expected one JSON object on the line")
	case semantic.JSONPointer == "/commit":
		return errors.New(`"commit" is not an object`)
	default:
		return fmt.Errorf("%q is not a string", semantic.JSONPointer.LastToken())
	}
}
