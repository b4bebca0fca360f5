package main

var pathHeaderMutations = []mutation{
	disable("ignore-path-header", "server/httpapi/pathheader.go", "original != path").
		withTest("server/httpapi", "TestPathHeaderMustNameTheSameSegments"),
	disable("trust-visible-proxy", "server/httpapi/pathheader.go", "r.Header[name] != nil").
		withTest("server/httpapi", "TestPathHeaderPolicy"),
}
