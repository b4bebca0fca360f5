package httpapi

func (s *server) getRoutes(x *exchange) error {
	return x.replyWithJSON(s.Client.GetRoutes(x.startTimeout()))
}

// pointToOwner tells the caller where the next request for the account would need no second hop.
func (s *server) pointToOwner(x *exchange) {
	if owner := s.Client.FindOwner(x.account); owner.Address != s.AdvertiseAddress && owner.URL != "" {
		x.writer.Header()["Qshard-Owner"] = []string{owner.URL}
	}
}
