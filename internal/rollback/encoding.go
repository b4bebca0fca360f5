package rollback

import (
	"encoding/base64"
	"fmt"

	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
)

const typicalStateBytes = 256

// stateFormat has a checksum, so a state that a client has damaged is refused.
var stateFormat = codec.Format{Magic: "QSRB", Version: 1}

// Encode returns one line of text without its newline, which fits a frame. It is empty once the rollback is done.
func (s *State) Encode() []byte {
	if s.IsDone {
		return nil
	}
	encoded := stateFormat.Begin(make([]byte, 0, typicalStateBytes))
	s.visitFields(func(fields ...any) {
		for _, field := range fields {
			encoded = appendField(encoded, field)
		}
	})
	return base64.StdEncoding.AppendEncode(nil, stateFormat.End(encoded, 0))
}

// ParseState is the inverse of State.Encode, for untrusted bytes.
func ParseState(text []byte) (*State, error) {
	encoded, err := base64.StdEncoding.AppendDecode(nil, text)
	if err == nil {
		encoded, err = stateFormat.Open(encoded)
	}
	if err != nil {
		return nil, errMalformedState
	}
	s, d := new(State), codec.NewDecoder(encoded)
	s.visitFields(func(fields ...any) {
		for _, field := range fields {
			readField(&d, field)
		}
	})
	if d.Finish() != nil || s.AtUs <= 0 || s.TimeoutMs <= 0 || s.Start.NextIndex == 0 || s.DryRun && s.Plan != nil {
		return nil, errMalformedState
	}
	return s, nil
}

// visitFields passes pointers to the fields, in the order of their encoding.
func (s *State) visitFields(visit func(fields ...any)) {
	visit(&s.ClusterHash, &s.AtUs, &s.DryRun, &s.TimeoutMs, &s.StartTimeUs, &s.StartIndex, &s.MayHaveWritten,
		&s.Cursor.Collection, &s.Cursor.Key, &s.Cursor.Revision, &s.BeforeRead, &s.RetryDeadlineUs,
		&s.HasFinishedPlan, &s.NeedsLossCheck, &s.Plan)
	for _, p := range []*change.Position{&s.Start, &s.Present} {
		visit((*uint32)(&p.Shard), &p.NextIndex, (*uint32)(&p.LossEpoch), (*uint32)(&p.OpeningEpoch),
			(*uint64)(&p.Timeline))
	}
	if p := s.Plan; p != nil {
		visit(&p.Write, &p.SecondID, &p.AccountRevision.Position, (*uint64)(&p.AccountRevision.Timeline),
			&p.HasKeyWithoutCondition, &p.End.Collection, &p.End.Key, &p.End.Revision, &p.HasMore, &p.Conflicts)
		for index := range p.Conflicts {
			visit(&p.Conflicts[index].Collection, &p.Conflicts[index].Key)
		}
	}
}

// appendField encodes only the presence of a Plan, and the length of its Conflicts.
func appendField(dst []byte, field any) []byte {
	switch field := field.(type) {
	case *bool:
		return codec.AppendBool(dst, *field)
	case *uint32:
		return codec.AppendUint32(dst, *field)
	case *uint64:
		return codec.AppendUvarint(dst, *field)
	case *int64:
		return codec.AppendUvarint(dst, uint64(*field))
	case *string:
		return codec.AppendBytes(dst, *field)
	case *[]byte:
		return codec.AppendBytes(dst, *field)
	case *record.RequestID:
		return append(dst, field[:]...)
	case *record.Position:
		return record.AppendPosition(dst, *field)
	case **Plan:
		return codec.AppendBool(dst, *field != nil)
	case *[]RecordName:
		return codec.AppendUvarint(dst, uint64(len(*field)))
	}
	panic(fmt.Sprintf("a field of type %T has no encoding", field))
}

func readField(d *codec.Decoder, field any) {
	switch field := field.(type) {
	case *bool:
		*field = d.ReadBool()
	case *uint32:
		*field = d.ReadUint32()
	case *uint64:
		*field = d.ReadUvarint()
	case *int64:
		*field = int64(d.ReadUvarint())
	case *string:
		*field = d.ReadString()
	case *[]byte:
		*field = d.ReadBytes()
	case *record.RequestID:
		copy(field[:], d.ReadFixed(len(field)))
	case *record.Position:
		*field = record.ReadPosition(d)
	case **Plan:
		if d.ReadBool() {
			*field = new(Plan)
		}
	case *[]RecordName:
		if count := d.ReadCount(); count <= record.MaxV4OperationCount {
			*field = make([]RecordName, count)
		} else {
			d.Fail()
		}
	}
}
