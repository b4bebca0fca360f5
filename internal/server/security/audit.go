package security

import (
	"log/slog"

	"github.com/wuhollow/qshard/internal/server/logging"
)

// LogAccountDeletion records which token has requested the deletion of account.
func (g *Grant) LogAccountDeletion(logger *slog.Logger, account string) {
	g.logRequest(logger, "a token requested an account's deletion", account)
}

// LogRollback is LogAccountDeletion for a rollback.
func (g *Grant) LogRollback(logger *slog.Logger, account string) {
	g.logRequest(logger, "a token requested an account's rollback", account)
}

// logRequest omits the requests that an HTTP API forwards with the node key, which that API has logged.
func (g *Grant) logRequest(logger *slog.Logger, message, account string) {
	if g.Name != "" {
		logging.WithoutRateLimit(logger).Info(message, "token", g.Name, "account", account)
	}
}
