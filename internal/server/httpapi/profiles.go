package httpapi

import (
	"net/http/pprof"
	"path"
	runtimepprof "runtime/pprof"

	"github.com/wuhollow/qshard/internal/format/record"
)

// getProfile serves Go's standard profiles, and their index. They hold stacks and sizes, but no record.
func getProfile(x *exchange) error {
	_, name := path.Split(x.request.URL.Path)
	switch {
	case name == "profile":
		pprof.Profile(x.writer, x.request)
	case name == "trace":
		pprof.Trace(x.writer, x.request)
	case name == "cmdline":
		pprof.Cmdline(x.writer, x.request)
	case name == "symbol":
		pprof.Symbol(x.writer, x.request)
	case name == "" || runtimepprof.Lookup(name) != nil:
		pprof.Index(x.writer, x.request)
	default:
		return record.Errorf(record.CodeNotFound, "profile %.100q is unknown; /debug/pprof/ lists them", name)
	}
	return nil
}
