package status

// Declaration is the reply to ActionDeclareDead. Without IsDropped it is encoded as its Impact.
type Declaration struct {
	Impact
	// IsDropped says that the process has returned, and that the declaration can no longer take effect.
	// A refusal could not say so, since the client may have sent the declaration to other nodes too.
	IsDropped bool `json:"dropped,omitzero"`
}
