package httpapi

import (
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/server/security"
)

// maxSegmentCount is the number of segments in the longest route.
const maxSegmentCount = 6

// route is one operation of the API. http.ServeMux cannot replace this table: it redirects paths with
// empty or dot segments to other records, and answers unknown routes in plain text.
type route struct {
	method string
	// segments are literals, or variables in braces.
	segments   []string
	permission security.Permission
	// parameters are the query parameters that the route accepts besides `timeout`.
	parameters []string
	handle     func(*exchange) error
	// headers are those that handle honors.
	headers headerSet
	// isReadOnly marks a POST that changes nothing.
	isReadOnly bool
	// isScopeInBody says that handle checks the token's scope for all that the path does not name.
	isScopeInBody bool
	// isPermissionInHandler says that some requests need less than permission, so that handle calls authorize.
	isPermissionInHandler bool
}

func (r *route) honor(headers headerSet) *route {
	r.headers = headers
	return r
}

// isForMonitoring reports whether the route changes nothing, and returns no account's data.
func (r *route) isForMonitoring() bool {
	return r.permission == 0 || r.permission == security.PermissionMonitor
}

// isWrite reports whether the route waits for a write's acknowledgement. A group's state is stored by writes too.
func (r *route) isWrite() bool {
	const writePermissions = security.PermissionWrite | security.PermissionDeleteAccount | security.PermissionRollBack
	return r.permission&writePermissions != 0 || r.method != http.MethodGet && slices.Contains(r.segments, "{group}")
}

func (r *route) isAccountDeletion() bool {
	return r.method == http.MethodDelete && r.segments[len(r.segments)-1] == "{account}"
}

func (s *server) buildRoutes() []route {
	const (
		accountPath = "/v1/accounts/{account}"
		recordPath  = accountPath + "/records/{collection}/{key}"
		public      = 0
		read        = security.PermissionRead
		write       = security.PermissionWrite
		monitor     = security.PermissionMonitor
		admin       = security.PermissionAdmin
	)
	var routes []route
	add := func(
		method, pattern string, permission security.Permission, handle func(*exchange) error, parameters ...string,
	) *route {
		if readsAccounts(pattern, permission) {
			parameters = append(parameters, allowStaleParameter)
		}
		routes = append(routes, route{
			method: method, segments: strings.Split(pattern[1:], "/"), permission: permission, parameters: parameters,
			handle: handle,
		})
		return &routes[len(routes)-1]
	}
	add(http.MethodPut, recordPath, write, s.putRecord, "expires_in").honor(conditionHeaders | idempotencyKeyHeader)
	add(http.MethodGet, recordPath, read, s.getRecord).honor(conditionHeaders)
	add(http.MethodDelete, recordPath, write, s.withoutBody(s.deleteRecord)).
		honor(conditionHeaders | idempotencyKeyHeader)
	add(http.MethodGet, accountPath+"/records/{collection}", read, s.listRecords,
		"limit", "cursor", "reverse", "start", "end", "prefix", "keys_only")
	reads := add(http.MethodPost, "/v1/reads", read, s.readMany)
	reads.isScopeInBody, reads.isReadOnly = true, true
	add(http.MethodPost, accountPath+"/writes", write, s.applyBatch).honor(idempotencyKeyHeader).isScopeInBody = true
	add(http.MethodGet, accountPath, read, s.getAccount, "after", "wait").isScopeInBody = true
	add(http.MethodDelete, accountPath, security.PermissionDeleteAccount, s.withoutBody(s.deleteAccount)).
		honor(ifMatchHeader | idempotencyKeyHeader)
	add(http.MethodGet, accountPath+"/collections", read, s.listCollections)
	add(http.MethodGet, accountPath+"/export", read, s.exportAccount, "at").honor(conditionHeaders)
	changes := add(http.MethodPost, "/v1/changes", security.PermissionChanges, s.readChanges)
	changes.isScopeInBody, changes.isPermissionInHandler, changes.isReadOnly = true, true, true
	add(http.MethodPost, accountPath+"/rollback", security.PermissionRollBack,
		s.withoutBody(s.rollBackAccount), "at", "start", "dry_run").isPermissionInHandler = true
	add(http.MethodPost, accountPath+"/rollback/start", security.PermissionRollBack,
		s.withoutBody(s.startRollback), "at", "start", "dry_run", "elapsed",
		"step_timeout").isPermissionInHandler = true
	add(http.MethodPost, accountPath+"/rollback/step", security.PermissionRollBack,
		s.advanceRollback).isPermissionInHandler = true
	add(http.MethodPost, accountPath+"/backfill", backfillPermission, s.backfillAccount, "since").
		honor(idempotencyKeyHeader)
	add(http.MethodGet, accountPath+"/erasure", read, s.getErasure, "revision").isPermissionInHandler = true
	add(http.MethodGet, "/v1/accounts", read, s.listAccounts, "limit", "cursor")
	add(http.MethodGet, "/v1/groups", security.PermissionChanges, s.listGroups, "shard", "after")
	add(http.MethodGet, accountPath+"/placement", monitor, s.getPlacement)
	add(http.MethodGet, "/v1/shards", monitor, s.listShards)
	add(http.MethodGet, "/v1/status", monitor, s.getStatus)
	add(http.MethodGet, "/v1/settings", monitor, s.getSettings)
	add(http.MethodPost, "/v1/settings", admin, s.changeSettings).honor(idempotencyKeyHeader)
	add(http.MethodGet, "/v1/top", read, s.getTop, "limit")
	add(http.MethodGet, "/v1/routes", monitor, s.getRoutes)
	add(http.MethodGet, "/v1/discovery", monitor, s.getDiscovery)
	add(http.MethodGet, "/v1/tunnel", monitor, s.openTunnel, "address")
	add(http.MethodPost, "/v1/nodes/{node}/drain", admin, s.changeDrain(status.ActionDrain)).honor(idempotencyKeyHeader)
	add(http.MethodPost, "/v1/nodes/{node}/undrain", admin, s.changeDrain(status.ActionUndrain)).
		honor(idempotencyKeyHeader)
	add(http.MethodPost, "/v1/nodes/{node}/declare-dead", admin,
		s.withoutBody(s.declareNodeDead), "dry_run", "force", "processes")
	add(http.MethodPost, "/v1/loss-reports/acknowledge", admin,
		s.withoutBody(s.acknowledgeLosses), "through")
	add(http.MethodGet, "/debug/pprof/{profile}", admin, getProfile)
	add(http.MethodPost, "/v1/upgrade/finalize", admin, s.withoutBody(s.finalizeUpgrade))
	add(http.MethodPost, "/v1/switchover", admin, s.withoutBody(s.switchOver), "force")
	add(http.MethodPost, "/v1/promote", admin, s.withoutBody(s.promote), "force")
	add(http.MethodGet, "/healthz", public, s.checkHealth)
	add(http.MethodGet, "/readyz", public, s.checkReadiness)
	add(http.MethodGet, "/readyz/node", public, s.checkNodeReadiness, "primary")
	add(http.MethodGet, "/openapi.yaml", public, s.getOpenAPI)
	if s.Metrics != nil {
		add(http.MethodGet, "/metrics", monitor, s.getMetrics)
	}
	return append(routes, s.buildGroupRoutes()...)
}

// Header values that all replies share.
var (
	noSniff    = []string{"nosniff"}
	sameOrigin = []string{"same-origin"}
	noStore    = []string{"no-store"}
)

// ServeHTTP implements http.Handler.
func (s *server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	x, header := s.newExchange(w, r), w.Header()
	header["X-Content-Type-Options"], header["Cross-Origin-Resource-Policy"] = noSniff, sameOrigin
	path := getEscapedPath(r)
	err := verifyPathHeader(r, path)
	if err == nil && s.StatusPage != nil && (path == "/" || path == "/ui" || strings.HasPrefix(path, "/ui/")) {
		s.StatusPage.ServeHTTP(w, r)
		return
	}
	header["Cache-Control"] = noStore
	if err == nil {
		err = s.serveRoute(x, path)
	}
	if err != nil {
		s.replyWithError(x, err)
	}
}

// getEscapedPath does not rely on EscapedPath, which would re-encode the decoded path, and so lose %2F, if any other
// byte was sent unescaped.
func getEscapedPath(r *http.Request) string {
	if r.URL.RawPath != "" {
		return r.URL.RawPath
	}
	return r.URL.EscapedPath()
}

// authorize sets x.grant, and makes a reload end the request if its token loses required.
func (s *server) authorize(x *exchange, required security.Permission) (failure *record.Error) {
	if x.embedded != nil {
		x.grant = x.embedded.grant
		return x.grant.Permission.Require(required)
	}
	s.Guard.WatchRequest(x.request, required, resetConnection)
	x.grant, failure = s.Guard.AuthorizeRequest(x.request, required)
	return failure
}

func (s *server) serveRoute(x *exchange, path string) error {
	route, err := s.findRoute(x, path)
	if err != nil {
		return err
	}
	if x.embedded != nil && route.permission&security.PermissionData == 0 {
		return newInvalidArgumentError("only the HTTP port serves the path %.200q", path)
	}
	defer s.Guard.UnwatchRequest(x.request)
	required := route.permission
	if route.isPermissionInHandler {
		required = security.PermissionMonitor
	}
	if failure := s.authorize(x, required); failure != nil {
		return failure
	}
	if failure := x.checkScope(route); failure != nil {
		return failure
	}
	if err := s.requirePathHeader(x.request, route); err != nil {
		return err
	}
	if route.permission&security.PermissionData != 0 {
		if err := s.admitDataRequest(x); err != nil {
			return err
		}
		x.startTime = time.Now()
		if x.account != "" {
			s.pointToOwner(x)
		}
	}
	// Probes and scrapers add parameters of their own, so only the versioned API is strict.
	isStrict := route.segments[0] == "v1"
	if err := x.parseQuery(route.parameters, isStrict); err != nil {
		return err
	}
	if err := x.checkHeaders(route); err != nil && isStrict {
		return err
	}
	if route.isWrite() && x.query.Get("timeout") == "" {
		x.timeout = defaultWriteTimeout
	}
	if err := s.checkStandby(x, route); err != nil {
		return err
	}
	defer x.stopTimeout()
	return route.handle(x)
}

// findRoute splits the escaped path and then decodes each variable exactly once, into x.
func (s *server) findRoute(x *exchange, path string) (*route, error) {
	segments := strings.SplitN(strings.TrimPrefix(path, "/"), "/", maxSegmentCount+1)
	method := x.request.Method
	if method == http.MethodHead {
		method = http.MethodGet
	}
	var allowedMethods []string
	for index := range s.routes {
		route := &s.routes[index]
		if !slices.EqualFunc(route.segments, segments,
			func(pattern, segment string) bool { return pattern[0] == '{' || pattern == segment }) {
			continue
		}
		if route.method == method {
			return route, x.bindVariables(route.segments, segments)
		}
		allowedMethods = append(allowedMethods, route.method)
	}
	switch {
	case segments[0] == "v1" && slices.ContainsFunc(strings.Split(path, "/")[1:], isUnnamedSegment):
		return nil, newInvalidArgumentError("path %.200q has an empty or dot segment", path)
	case len(allowedMethods) > 0:
		allow := strings.Join(allowedMethods, ", ")
		x.writer.Header().Set("Allow", allow)
		x.errorStatus = http.StatusMethodNotAllowed
		return nil, newInvalidArgumentError("method %.20q is not allowed on this path, expected %s", method, allow)
	default:
		return nil, record.Errorf(record.CodeNotFound,
			"no route matches path %.200q; a slash within a name must be sent as %%2F", path)
	}
}

func isUnnamedSegment(segment string) bool { return segment == "" || segment == "." || segment == ".." }

func (x *exchange) bindVariables(patterns, segments []string) error {
	for index, pattern := range patterns {
		if pattern[0] != '{' {
			continue
		}
		name, err := url.PathUnescape(segments[index])
		if err != nil {
			return newInvalidArgumentError("%s in the path: %v", pattern, err)
		}
		switch pattern {
		case "{account}":
			x.account = name
		case "{collection}":
			x.collection = name
		case "{key}":
			x.key = name
		case "{node}":
			x.node = name
		case "{group}":
			x.group = name
		}
	}
	return nil
}
