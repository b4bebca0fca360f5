// Package api holds the machine-readable description of the HTTP API.
package api

import _ "embed"

// OpenAPI is the OpenAPI 3.0 document, in YAML, that every node serves at /openapi.yaml.
//
//go:embed openapi.yaml
var OpenAPI []byte
