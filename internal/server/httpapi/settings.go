package httpapi

import (
	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/status"
)

func (s *server) getSettings(x *exchange) error {
	return x.replyWithJSON(s.Client.GetSettings(x.startTimeout()))
}

func (s *server) changeSettings(x *exchange) error {
	id, err := s.parseOperatorKey(x)
	if err != nil {
		return err
	}
	return s.consumeBody(x, status.MaxRequestBytes, func(body []byte) error {
		var changes client.Settings
		if err := decodeBody(body, &changes); err != nil {
			return err
		}
		return x.replyWithJSON(client.Gateway{Client: s.Client}.ChangeSettingsOnce(x.startTimeout(), changes, id))
	})
}
