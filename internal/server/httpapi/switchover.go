package httpapi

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
