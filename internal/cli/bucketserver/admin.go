package bucketserver

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
)

const (
	statsPath  = "/_admin/stats"
	configPath = "/_admin/config"
)

// Stats is the body of /_admin/stats. Counts are cumulative and include failed requests. A batch
// delete is one request.
type Stats struct {
	Put                int64 `json:"put"`
	Get                int64 `json:"get"`
	Head               int64 `json:"head"`
	List               int64 `json:"list"`
	Delete             int64 `json:"delete"`
	Throttled          int64 `json:"throttled"`
	PreconditionFailed int64 `json:"precondition_failed"`
	BytesIn            int64 `json:"bytes_in"`
	BytesOut           int64 `json:"bytes_out"`
	Objects            int64 `json:"objects"`
	StoredBytes        int64 `json:"stored_bytes"`
}

type counters struct {
	requests                                         [kindCount]atomic.Int64
	throttled, preconditionFailed, bytesIn, bytesOut atomic.Int64
}

// newAdminHandler serves the paths that start with "/_", which no bucket name does.
func (s *server) newAdminHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET "+statsPath, jsonHandler(s.getStats))
	mux.Handle("GET "+configPath, jsonHandler(func(context.Context, io.Reader) (any, error) {
		return s.policy.Load().Settings, nil
	}))
	mux.Handle("POST "+configPath, jsonHandler(s.updateSettings))
	mux.Handle("POST "+upstreamListPath, jsonHandler(s.listForRouter))
	mux.Handle("POST "+upstreamDeletePath, jsonHandler(s.deleteForRouter))
	return mux
}

// jsonHandler is a handler whose result or error is sent as JSON.
type jsonHandler func(ctx context.Context, body io.Reader) (any, error)

func (h jsonHandler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	result, err := h(r.Context(), http.MaxBytesReader(w, r.Body, maxDocumentBytes))
	w.Header().Set("Content-Type", "application/json")
	if err != nil {
		failure := toS3Error(err)
		w.WriteHeader(failure.status)
		result = failure
	}
	_ = json.NewEncoder(w).Encode(result) // Fails only if the client has disconnected.
}

func decodeJSON(body io.Reader, target any) error {
	decoder := json.NewDecoder(body)
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(target); err != nil {
		return newInvalidArgument("decode the request body: %v", err)
	}
	return nil
}

// updateSettings changes the settings that body names, or none if one is invalid.
func (s *server) updateSettings(_ context.Context, body io.Reader) (any, error) {
	s.settingsMutex.Lock()
	defer s.settingsMutex.Unlock()
	previous := s.policy.Load()
	settings := previous.clone()
	if err := decodeJSON(body, &settings); err != nil {
		return nil, err
	}
	if err := settings.validate(); err != nil {
		return nil, newInvalidArgument("%v", err)
	}
	s.policy.Store(newPolicy(settings, *previous))
	return settings, nil
}

func (s *server) getStats(ctx context.Context, _ io.Reader) (any, error) {
	stats := Stats{
		Put:                s.counters.requests[kindPut].Load(),
		Get:                s.counters.requests[kindGet].Load(),
		Head:               s.counters.requests[kindHead].Load(),
		List:               s.counters.requests[kindList].Load(),
		Delete:             s.counters.requests[kindDelete].Load(),
		Throttled:          s.counters.throttled.Load(),
		PreconditionFailed: s.counters.preconditionFailed.Load(),
		BytesIn:            s.counters.bytesIn.Load(),
		BytesOut:           s.counters.bytesOut.Load(),
	}
	stats.Objects, stats.StoredBytes = s.store.getUsage()
	if s.router != nil {
		if err := s.router.addUpstreamStats(ctx, &stats); err != nil {
			return nil, fmt.Errorf("aggregate stats: %w", err)
		}
	}
	return stats, nil
}
