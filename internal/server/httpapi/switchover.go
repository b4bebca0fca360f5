package httpapi

import "github.com/wuhollow/qshard/internal/format/record"

func (s *server) switchOver(x *exchange) error {
	force, err := x.parseBoolean("force")
	if err != nil {
		return err
	}
	return x.replyWithJSON(s.Client.SwitchOver(x.startTimeout(), force))
}

func (s *server) promote(x *exchange) error {
	force, err := x.parseBoolean("force")
	if err != nil {
		return err
	}
	return x.replyWithJSON(s.Client.Promote(x.startTimeout(), force))
}

// checkPrimary lets a load balancer with the nodes of both clusters follow a switchover.
func (s *server) checkPrimary(x *exchange) error {
	isRequired, err := x.parseBoolean("primary")
	if isRequired && s.IsPrimary != nil && !s.IsPrimary() {
		return record.Errorf(record.CodeUnavailable, "this node's cluster is not the primary")
	}
	return err
}
