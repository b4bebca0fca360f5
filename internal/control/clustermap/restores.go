package clustermap

// IsRestore reports whether m is no process, and only names the log stream that a restore wrote.
func (m *Member) IsRestore() bool { return m.Address == "" && m.State == Dead }
