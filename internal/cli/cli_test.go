package cli

import (
	"cmp"
	"log/slog"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"

	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
	"github.com/wuhollow/qshard/internal/server/node"
	"github.com/wuhollow/qshard/internal/server/security"
)

var nodeArguments = []string{"node", "--id=n", "--rack=r", "--feed=f", "--bucket=s3://b/p"}

func parseArguments(t *testing.T, arguments ...string) *commands {
	t.Helper()
	var grammar commands
	if _, err := newParser(t.Context(), &grammar, &Streams{}).Parse(arguments); err != nil {
		t.Fatal(err)
	}
	return &grammar
}

func runArguments(t *testing.T, arguments ...string) (exitCode int, output, errorOutput string) {
	var outputText, errorText strings.Builder
	exitCode = Run(t.Context(), arguments,
		&Streams{Input: strings.NewReader(""), Output: &outputText, Error: &errorText})
	return exitCode, outputText.String(), errorText.String()
}

func TestNodeFlagsOverrideVariablesAndEarlierFlags(t *testing.T) {
	t.Setenv("QSHARD_MEMORY_LIMIT", "1.5GiB")
	t.Setenv("QSHARD_CACHE_LIMIT", "1GiB")
	t.Setenv("QSHARD_HTTP_LISTEN", "127.0.0.1:1")
	t.Setenv("QSHARD_LOG_LEVEL", "warn")
	command := parseArguments(t, append(nodeArguments,
		"--cache-limit=2MiB", "--cache-limit", "256MiB", "--erasure-delay=1h", "--cache-dir=c")...).Node
	expected := node.Config{
		ID: "n", Rack: "r", Feed: "f", BucketURL: "s3://b/p",
		ListenAddress: "127.0.0.1:7528", HTTPListenAddress: "127.0.0.1:1", PathHeaderPolicy: "auto",
		MemoryLimitBytes: 3 << 29, CacheLimitBytes: 256 << 20,
		ShardCount: 4096, SettingFlags: map[string]string{"erasure-delay": "1h"},
		CacheDirectory: "c", ShutdownDelay: 5 * time.Second, Version: getVersion(),
	}
	if config := command.buildConfig(nil); !reflect.DeepEqual(config, expected) || command.LogLevel != slog.LevelWarn {
		t.Errorf("the configuration is %+v at level %v, expected %+v at WARN", config, command.LogLevel, expected)
	}
}

func TestEveryFlagHasItsVariable(t *testing.T) {
	// A node's flags of the same names mean something else.
	renamed := map[string]string{
		"bucket-server bucket": "QSHARD_BUCKET_NAME", "bucket-server memory-limit": "QSHARD_BUCKET_MEMORY_LIMIT",
	}
	for _, command := range newParser(t.Context(), &commands{}, &Streams{}).Model.Leaves(false) {
		for _, flag := range command.Flags {
			expected := "QSHARD_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
			expected = cmp.Or(renamed[command.Name+" "+flag.Name], expected)
			if !slices.Equal(flag.Envs, []string{expected}) {
				t.Errorf("%s --%s has the variables %v, expected %s", command.Name, flag.Name, flag.Envs, expected)
			}
		}
		if slices.ContainsFunc(command.Flags, func(flag *kong.Flag) bool { return flag.Name == "token" }) {
			t.Errorf("%s takes a secret as an argument", command.Name)
		}
	}
}

func TestArgumentsAreVerbatim(t *testing.T) {
	put := parseArguments(t, "put", "--", "a,b", "${c}", "-k", "\xff<").Put
	actual := []string{put.Account, put.Collection, put.Key, put.Value}
	expected := []string{"a,b", "${c}", "-k", "\xff<"}
	if !slices.Equal(actual, expected) {
		t.Errorf("the arguments are %q, expected %q", actual, expected)
	}
	dev := parseArguments(t, "dev", "--bucket-flag=--a=1,2", "--nodes", "3", "--", "--b", "x,y", "--nodes").Dev
	if dev.Nodes != 3 || !slices.Equal(dev.BucketFlag, []string{"--a=1,2"}) ||
		!slices.Equal(dev.NodeFlags, []string{"--b", "x,y", "--nodes"}) {
		t.Errorf("dev's arguments are %+v", dev)
	}
}

func TestBadArgumentsNameTheCause(t *testing.T) {
	t.Chdir(t.TempDir())
	t.Setenv("QSHARD_ENDPOINT", wiretest.Start(t, 1, 1).Nodes[0].Address)
	for _, test := range []struct {
		arguments []string
		exitCode  int
		cause     string
	}{
		{[]string{"node"}, exitUsage, "--id"},
		{append(nodeArguments, "--brownout-latency=4s"), exitUsage, "from 2.25s to 3.4s"},
		{append(nodeArguments, "--memory-limit=1,5GiB"), exitUsage, `"1,5GiB"`},
		{append(nodeArguments, "--memory-limit=9EiB"), exitUsage, `"9EiB"`},
		{append(nodeArguments, "--buffer-limit=-1"), exitUsage, `"-1"`},
		{append(nodeArguments, "--commit-policy=all"), exitUsage, `"quorum"`},
		{append(nodeArguments, "--shards=0"), exitUsage, "--shards is 0"},
		{append(nodeArguments, "--processors=-1"), exitUsage, "--processors is -1"},
		{append(nodeArguments, "--weight=0"), exitUsage, "must be from 0.01 to 100"},
		{append(nodeArguments, "--declare-dead-after=-1s"), exitUsage, "must not be negative"},
		{[]string{"verify", "--bucket-endpoint=http://"}, exitUsage, "--bucket"},
		{[]string{"verify", "--bucket=a", "--part=2", "--part-count=2"}, exitUsage, "--part is 2, expected 0 to 1"},
		{[]string{"verify", "--bucket=a", "--part-count=2"}, exitUsage, "need each other"},
		{[]string{"verify", "--bucket=a", "--part=0", "--part-count=2", "--shard=1"}, exitUsage, "exclude each other"},
		{[]string{"backup", "--bucket=a", "--to=b", "--part=0", "--part-count=2"}, exitUsage, "--run-id"},
		{[]string{"restore", "--from=a", "--to=b", "--run-id=c"}, exitUsage, "--part"},
		{[]string{"get", "a", "c"}, exitUsage, "qshard get --help"},
		{[]string{"token", "create", "a"}, exitUsage, "qshard token create --help"},
		{[]string{"token", "create", "a", "--allow=read", "--accounts=a", "--accounts=b"}, exitUsage, "repeated"},
		{[]string{"token", "create", "a", "--allow=read", "--accounts=a*"}, exitUsage, "without a final *"},
		{[]string{"token", "create", "a", "--allow=read", "--accounts="}, exitUsage, "--accounts"},
		{[]string{"token", "create", "a", "--allow=read", "--collections=", "--collections=a"}, exitUsage, "empty"},
		{[]string{"put", "a", "c", "k", "v", "--if-revision", ""}, exitUsage, "--if-revision"},
		{[]string{"put", "a", "c", "k", "v", "--if-revision=null"}, exitUsage, "--if-revision"},
		{[]string{"put", "a", "c", "k", "v", "--if-absent="}, exitUsage, "--if-absent"},
		{[]string{"delete", "a", "c", "k", "--if-revision="}, exitUsage, "--if-revision"},
		{[]string{"declare-dead", "n1", "--dry-run="}, exitUsage, "--dry-run"},
		{[]string{"status", "--ca-file", ""}, exitUsage, "--ca-file is empty"},
		{[]string{"dev", "--nodes=2", "--credentials-dir="}, exitUsage, "--credentials-dir is empty"},
		{[]string{"list", "a", "c", "--limit=-1"}, exitUsage, "--limit is -1"},
		{[]string{"import", "-", "--concurrency=0"}, exitUsage, "--concurrency is 0"},
		{[]string{"import", "-", "--rate=NaN"}, exitUsage, "--rate is NaN"},
		{[]string{"import", "missing\x1b.jsonl"}, exitFailure, `missing\x1b.jsonl`},
		{[]string{"status", "--timeout=0"}, exitFailure, "--timeout is 0s"},
		{[]string{"status", "--token-file=missing"}, exitFailure, "missing"},
		{[]string{"dev", "--nodes=128"}, exitFailure, "at most 127 nodes"},
		{[]string{"dev", "--nodes=2"}, exitFailure, "at least 3 nodes"},
		{[]string{"dev", "--racks=0"}, exitFailure, "rack count 0"},
		{[]string{"dev", "--base-port=65500"}, exitFailure, "base port is 65500"},
		{[]string{"dev", "--base-port=0"}, exitFailure, "--base-port is 0"},
		{[]string{"dev", "--bucket=qshard"}, exitFailure, "s3://name/prefix"},
	} {
		exitCode, _, errorOutput := runArguments(t, test.arguments...)
		if exitCode != test.exitCode || !strings.Contains(errorOutput, test.cause) {
			t.Errorf("%q exited with %d and printed %q, expected %d and %q",
				test.arguments, exitCode, errorOutput, test.exitCode, test.cause)
		}
	}
}

func TestEmptyConditionVariableIsRefused(t *testing.T) {
	for _, name := range []string{"QSHARD_IF_REVISION", "QSHARD_IF_ABSENT"} {
		t.Run(name, func(t *testing.T) {
			t.Setenv(name, "")
			_, err := newParser(t.Context(), &commands{}, &Streams{}).Parse([]string{"put", "a", "c", "k", "v"})
			if err == nil || !strings.Contains(err.Error(), name) {
				t.Errorf("parsing returned %v, expected an error that names the variable", err)
			}
		})
	}
}

func TestEmptyVariableIsRefusedLikeEmptyFlag(t *testing.T) {
	for _, test := range []struct {
		variable, commandLine string
		isRefused             bool
	}{
		{"QSHARD_STATE_FILE", "import -", true},
		{"QSHARD_END", "list a c", true},
		{"QSHARD_TO_PROFILE", "backup --bucket=s3://a/b --to=s3://c/d", true},
		{"QSHARD_END", "list a c --end=k", false},
		{"QSHARD_END", "get a c k", false},
		{"QSHARD_PREFIX", "list a c", false},
		{"QSHARD_CA_FILE", "status", false},
		{"QSHARD_CREDENTIALS_DIR", strings.Join(nodeArguments, " "), false},
	} {
		t.Run(test.variable, func(t *testing.T) {
			t.Setenv(test.variable, "")
			command, err := newParser(t.Context(), &commands{}, &Streams{}).Parse(strings.Fields(test.commandLine))
			if err == nil {
				err = refuseEmptyFlags(command)
			}
			if (err != nil) != test.isRefused || err != nil && !strings.Contains(err.Error(), test.variable) {
				t.Errorf("%q gives %v, expected an error with the variable: %t", test.commandLine, err, test.isRefused)
			}
		})
	}
}

func TestTokenIsSentOnlyWithTLS(t *testing.T) {
	layout := security.Layout{Directory: t.TempDir()}
	if err := security.Generate(layout.Directory, nil); err != nil {
		t.Fatal(err)
	}
	t.Setenv(tokenVariable, "secret")
	for _, tokenFile := range []string{"", layout.GetTokenFile(security.RoleRead)} {
		for _, caFile := range []string{"", layout.GetCAFile()} {
			options, err := (&ClientFlags{TokenFile: tokenFile, CAFile: caFile, Timeout: time.Second}).Options()
			if hasToken := options.Token != ""; err != nil || hasToken != (caFile != "") {
				t.Errorf("token file %q, CA file %q: a token is sent: %t, error %v", tokenFile, caFile, hasToken, err)
			}
		}
	}
}

func TestVersion(t *testing.T) {
	for _, argument := range []string{"version", "--version"} {
		exitCode, output, _ := runArguments(t, argument)
		if exitCode != 0 || !strings.HasPrefix(output, "qshard "+getVersion()) {
			t.Errorf("%s exited with %d and printed %q", argument, exitCode, output)
		}
	}
}

func TestEachCommandSelectsOnlyItsOwnGrammar(t *testing.T) {
	all := newParser(t.Context(), selectGrammar("--help"), &Streams{}).Model.Children
	for _, command := range all {
		selected := newParser(t.Context(), selectGrammar(command.Name), &Streams{}).Model.Children
		if len(selected) != 1 || selected[0].Name != command.Name {
			t.Errorf("%s selects %d commands, expected itself alone", command.Name, len(selected))
		}
	}
	for _, name := range []string{"", "Get", "get-", "deleteaccount", "\xff"} {
		count := len(newParser(t.Context(), selectGrammar(name), &Streams{}).Model.Children)
		if count != len(all) || count < 2 {
			t.Errorf("%q selects %d commands, expected all", name, count)
		}
	}
}
