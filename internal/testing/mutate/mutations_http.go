package main

var httpMutations = []mutation{
	disable("ignore-path-header", "server/httpapi/pathheader.go", "original != path").
		withTest("server/httpapi", "TestPathHeaderMustNameTheSameSegments"),
	disable("trust-visible-proxy", "server/httpapi/pathheader.go", "r.Header[name] != nil").
		withTest("server/httpapi", "TestPathHeaderPolicy"),

	replace("rollback-keeps-first-deadline", "server/httpapi/rollback.go",
		"gateway.ApplyRollback(x.getContext(),", "gateway.ApplyRollback(ctx,").
		withTest("server/httpapi", "TestRollbackOutlastsItsTimeoutOnlyAmongExpiredRecords"),

	disable("parse-unread-body-as-request", "server/keepalive/response.go", "w.loop.body.remainingBytes > 0").
		withTest("server/keepalive", "TestUnreadBodyIsNotTakenForRequest"),
	replace("accept-repeated-header", "server/keepalive/parser.go", "len(p.header) == count", "true").
		withTest("server/keepalive", "TestUnusualHeadsAreLeftToLibrary"),
	replace("ignore-transfer-encoding", "server/keepalive/parser.go", `"Transfer-Encoding", `, "").
		withTest("server/keepalive", "FuzzAcceptedHeadMatchesLibrary"),
}
