package httpapi

import (
	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/status"
)

func (s *server) getSettings(x *exchange) error {
	return x.replyWithJSON(s.Client.GetSettings(x.startTimeout()))
}

func (s *server) changeSettings(x *exchange) error {
	headers, err := parseWriteHeaders(x.request.Header)
	if err != nil {
		return err
	}
	if headers.ifAbsent || headers.ifRevision != "" {
		return newInvalidArgumentError("a change of settings takes no If-Match or If-None-Match")
	}
	return s.consumeBody(x, status.MaxRequestBytes, func(body []byte) error {
		var changes client.Settings
		if err := decodeBody(body, &changes); err != nil {
			return err
		}
		return x.replyWithJSON(s.Client.ChangeSettings(x.startTimeout(), changes))
	})
}
