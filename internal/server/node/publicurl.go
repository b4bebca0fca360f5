package node

// getPublicURL returns the base URL for clients, or "" if it would fail their check of the certificate.
func (n *node) getPublicURL() string {
	if n.guard.CheckURL(n.httpURL) != nil {
		return ""
	}
	return n.httpURL
}

func (n *node) maybeLogUnpublishedURL() {
	err := n.guard.CheckURL(n.httpURL)
	if err != nil && n.httpURL != "" {
		n.config.Logger.Warn("this node publishes no HTTP URL; set --advertise to a name in its certificate, "+
			"or add the host with `qshard credentials --renew --host`", "url", n.httpURL, "error", err)
	}
}
