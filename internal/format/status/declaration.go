package status

// Declaration is the reply to ActionDeclareDead. Earlier releases send only its Impact.
type Declaration struct {
	Impact
	// IsDropped says that the process has returned, and that the declaration can no longer take effect.
	// A refusal could not say so, since the client may have sent the declaration to other nodes too.
	IsDropped bool `json:"dropped,omitzero"`
	// Incarnations has the processes that a dry run selected, for Request.Incarnations.
	Incarnations []uint64 `json:"incarnations,omitempty"`
}
