package httpapi

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
)

func TestEveryRouteHonorsOrRefusesConditionsAndExpiries(t *testing.T) {
	e, _, s := startScripted(t)
	for _, route := range s.routes {
		path := "/" + strings.Join(route.segments, "/")
		if route.segments[0] != "v1" {
			continue
		}
		parameters := loadDocument().Paths.Find(path).GetOperation(route.method).Parameters
		names := []string{
			"If-Match", "If-Unmodified-Since", "If_match", "Qshard-Expires-At", "Qshard-Rollback-Start", "Expires",
			"X-Expires-In", "TTL",
		}
		if route.method != http.MethodGet {
			names = append(names, "If-None-Match")
			if !route.isReadOnly {
				names = append(names, "Idempotency-Key")
			}
		}
		for _, name := range names {
			isDocumented := slices.ContainsFunc(parameters,
				func(parameter *openapi3.ParameterRef) bool { return parameter.Value.Name == name })
			if !isDocumented {
				target := strings.NewReplacer("{", "", "}", "").Replace(path)
				e.sendOnce(route.method, target+"?timeout=1ms", "", name+": *", PathHeader+": "+target).
					expectInvalid(http.CanonicalHeaderKey(name))
			} else if !new(exchange).acceptsHeader(&route, name) {
				t.Errorf("%s %s refuses the documented header %s", route.method, path, name)
			}
		}
	}
}
