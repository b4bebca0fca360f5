// Package settings defines the settings on which all nodes of a cluster must agree, and their record in the cluster
// map. To add one, add a field to Values, a line to definitions, and a flag to the node's command.
package settings

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// CommitPolicy selects the nodes that must hold a write before it is acknowledged.
type CommitPolicy string

// The commit policies. See package quorum.
const (
	InSync CommitPolicy = "in-sync"
	Quorum CommitPolicy = "quorum"
)

const (
	// HistoryRetentionName is the name of Values.HistoryRetention.
	HistoryRetentionName = "history-retention"
	// UnknownRetention keeps all history of an upgraded or restored cluster until an operator sets the retention.
	UnknownRetention = 100 * 365 * 24 * time.Hour
	// DefaultErasureDelay is the default of Values.ErasureDelay.
	DefaultErasureDelay = 30 * time.Minute
	// MinDeclareDeadAfter covers a process's next poll of the map and its first renewal.
	MinDeclareDeadAfter = 10 * time.Second
)

// Values has the value of each setting.
type Values struct {
	// HistoryRetention is how long changes and replaced records are kept. With 0 none are.
	HistoryRetention time.Duration
	// ErasureDelay is the longest that the bucket keeps the bytes of a deleted account.
	ErasureDelay time.Duration
	CommitPolicy CommitPolicy
	// DeclareDeadAfter is how long a node may be silent before it is declared dead. 0 is never.
	DeclareDeadAfter time.Duration
	// HistoryGap has no flag, and needs cluster version 6.
	HistoryGap HistoryGap
}

// The last argument of each reports whether its first value is safer than its second.
var definitions = []definition{
	define(HistoryRetentionName, func(v *Values) *time.Duration { return &v.HistoryRetention },
		72*time.Hour, parseDuration, func(a, b time.Duration) bool { return a > b }),
	define("erasure-delay", func(v *Values) *time.Duration { return &v.ErasureDelay },
		DefaultErasureDelay, parseErasureDelay, func(a, b time.Duration) bool { return a < b }),
	define("commit-policy", func(v *Values) *CommitPolicy { return &v.CommitPolicy },
		InSync, parseCommitPolicy, func(a, _ CommitPolicy) bool { return a == InSync }),
	define("declare-dead-after", func(v *Values) *time.Duration { return &v.DeclareDeadAfter },
		0, parseDeclareDeadAfter, func(a, b time.Duration) bool { return a == 0 || b != 0 && a > b }),
	define(HistoryGapName, func(v *Values) *HistoryGap { return &v.HistoryGap },
		HistoryGap{}, parseHistoryGap, func(a, b HistoryGap) bool { return a.EndUs > b.EndUs }),
}

// definition describes one setting, whatever its type.
type definition struct {
	name        string
	defaultText string
	format      func(Values) string
	parse       func(*Values, string) error
	isSafer     func(a, b Values) bool
}

func define[T any](
	name string, field func(*Values) *T, defaultValue T, parse func(string) (T, error), isSafer func(a, b T) bool,
) definition {
	return definition{
		name: name, defaultText: fmt.Sprint(defaultValue),
		format: func(values Values) string { return fmt.Sprint(*field(&values)) },
		parse: func(values *Values, text string) error {
			value, err := parse(text)
			if err != nil {
				return fmt.Errorf("%s is %.64q, but %w", name, text, err)
			}
			*field(values) = value
			return nil
		},
		isSafer: func(a, b Values) bool { return isSafer(*field(&a), *field(&b)) },
	}
}

func parseDuration(text string) (time.Duration, error) {
	duration, err := time.ParseDuration(text)
	switch {
	case err != nil:
		return 0, errors.New("must be a duration such as 90s, 10m or 72h")
	case duration < 0:
		return 0, errors.New("must not be negative")
	}
	return duration, nil
}

func parseErasureDelay(text string) (time.Duration, error) {
	delay, err := parseDuration(text)
	if err == nil && delay < time.Second {
		err = errors.New("must be at least 1s")
	}
	return delay, err
}

func parseDeclareDeadAfter(text string) (time.Duration, error) {
	timeout, err := parseDuration(text)
	if timeout > 0 {
		timeout = max(timeout, MinDeclareDeadAfter)
	}
	return timeout, err
}

func parseCommitPolicy(text string) (CommitPolicy, error) {
	if policy := CommitPolicy(text); policy == InSync || policy == Quorum {
		return policy, nil
	}
	return "", fmt.Errorf("must be %q or %q", InSync, Quorum)
}

// Assignments has the values of some settings as text, by name: a node's flags, or an operator's change.
type Assignments map[string]string

// Validate returns an error for the first unknown name or invalid value.
func (a Assignments) Validate() error {
	for _, name := range slices.Sorted(maps.Keys(a)) {
		index := slices.IndexFunc(definitions, func(d definition) bool { return d.name == name })
		if index < 0 {
			return fmt.Errorf("setting %.64q is unknown, expected one of %s", name,
				strings.Join(slices.Sorted(maps.Keys(GetDefaults().Format())), ", "))
		}
		if err := definitions[index].parse(new(Values), a[name]); err != nil {
			return err
		}
	}
	return nil
}

// GetDefaults returns the values of a cluster that is created without flags.
func GetDefaults() (values Values) {
	for _, d := range definitions {
		_ = d.parse(&values, d.defaultText) // TestDefaults covers each text.
	}
	return values
}

// Apply returns v with those of assignments that are valid.
func (v Values) Apply(assignments Assignments) Values {
	for _, d := range definitions {
		d.assign(&v, assignments)
	}
	return v
}

// assign reports whether assignments has a valid value of the setting, which it then stores in values.
func (d *definition) assign(values *Values, assignments Assignments) bool {
	text, isPresent := assignments[d.name]
	return isPresent && d.parse(values, text) == nil
}

// Format returns each value of v in its one canonical spelling. It omits an empty one, whose name an earlier release
// may not know.
func (v Values) Format() Assignments {
	assignments := Assignments{}
	for _, d := range definitions {
		if text := d.format(v); text != "" {
			assignments[d.name] = text
		}
	}
	return assignments
}

// String returns the assignments as a command takes them, in the order of their names.
func (a Assignments) String() string {
	var words []string
	for _, name := range slices.Sorted(maps.Keys(a)) {
		words = append(words, name+"="+a[name])
	}
	return strings.Join(words, " ")
}
