package client

import "cmp"

// GetClusterID returns the ID of the client's cluster, or "" until it has connected. A restore makes a new one.
func (c *Client) GetClusterID() string { return *cmp.Or(c.clusterID.Load(), new(string)) }
