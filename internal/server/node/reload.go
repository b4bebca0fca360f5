package node

import (
	"context"
	"errors"
	"time"
)

const credentialsPollInterval = time.Second

var errRevoked = errors.New("its credential was revoked")

// reloadCredentials is a task that follows Config.Reloads and the changes of the directory until the loop ends.
func (n *node) reloadCredentials(ctx context.Context) func() {
	for {
		n.maybeLogUnpublishedURL()
		if !n.waitForReload(ctx) {
			return nil
		}
		if err := n.guard.Reload(); err != nil {
			n.config.Logger.Error("reloading the credentials failed, so the previous ones stay in use", "error", err)
			continue
		}
		n.loop.Call(n.closeRevokedClients)
		n.config.Logger.Info("reloaded the credentials", "directory", n.config.CredentialsDirectory)
	}
}

// waitForReload returns false if ctx ends first.
func (n *node) waitForReload(ctx context.Context) bool {
	for !n.guard.PollChange() {
		select {
		case <-ctx.Done():
			return false
		case <-n.config.Reloads:
			return true
		case <-time.After(credentialsPollInterval):
		}
	}
	return true
}

// closeRevokedClients ends the connections whose grant has changed, because a connection is
// authenticated only when it opens.
func (n *node) closeRevokedClients() {
	for _, handler := range n.clients.listHandlers() {
		handler.closeIfRevoked()
	}
}
