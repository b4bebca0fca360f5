package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestSlowUploadReleasesBudgetToWaitingRequest(t *testing.T) {
	runEchoSession(t, func(s *echoSession) {
		parts := slices.Repeat([]string{strings.Repeat("a", progressBytes)}, 40)
		parts[0] = fmt.Sprintf("%sContent-Length: %d\r\n\r\n%s", echoHead, len(parts)*progressBytes, parts[0])
		s.sendParts(2*time.Second, parts...)
		time.Sleep(10 * time.Second)
		ctx, cancel := context.WithTimeout(s.t.Context(), transferTimeout)
		defer cancel()
		if err := s.server.bodyBudget.Acquire(ctx, s.server.bodyBudget.size); err != nil {
			s.t.Fatalf("the upload still holds its share after a wait of %v", transferTimeout)
		}
		s.expectReply(http.StatusServiceUnavailable, true)
	})
}
