package node

import (
	"context"
	"errors"
)

var errRevoked = errors.New("its credential was revoked")

// reloadCredentials is a task that serves Config.Reloads until the loop ends.
func (n *node) reloadCredentials(ctx context.Context) func() {
	for {
		n.maybeLogUnpublishedURL()
		select {
		case <-ctx.Done():
			return nil
		case <-n.config.Reloads:
		}
		if err := n.guard.Reload(); err != nil {
			n.config.Logger.Error("reloading the credentials failed, so the previous ones stay in use", "error", err)
			continue
		}
		n.loop.Call(n.closeRevokedClients)
		n.config.Logger.Info("reloaded the credentials", "directory", n.config.CredentialsDirectory)
	}
}

// closeRevokedClients ends the connections whose permission has changed, because a connection is
// authenticated only when it opens.
func (n *node) closeRevokedClients() {
	for handler := range n.clients {
		if handler.authorize() != handler.permission {
			handler.connection.Close()
			handler.HandleClose(errRevoked)
		}
	}
}
