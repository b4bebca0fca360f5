package rollback

import (
	"bytes"
	"encoding/base64"
	"math/rand"
	"reflect"
	"testing"
	"testing/quick"
)

// generateState fills every field, so that one which the encoding omits fails the round trip.
func generateState(random *rand.Rand) *State {
	value, _ := quick.Value(reflect.TypeFor[State](), random)
	s := value.Addr().Interface().(*State)
	s.AtUs, s.TimeoutMs, s.IsDone, s.DryRun = random.Int63(), random.Int63(), false, s.DryRun && s.Plan == nil
	return s
}

func TestParseStateInvertsEncodeAndRefusesDamage(t *testing.T) {
	random := rand.New(rand.NewSource(1))
	for range 200 {
		state := generateState(random)
		text := state.Encode()
		if parsed, err := ParseState(text); err != nil || !reflect.DeepEqual(parsed, state) {
			t.Fatalf("the state %+v became %+v, with the error %v", state, parsed, err)
		}
		text[random.Intn(len(text)/2)] ^= 1
		if _, err := ParseState(text); err == nil {
			t.Fatalf("the damaged state %s was accepted", text)
		}
	}
}

func FuzzParseState(f *testing.F) {
	encoded, _ := base64.StdEncoding.AppendDecode(nil, generateState(rand.New(rand.NewSource(1))).Encode())
	payload, _ := stateFormat.Open(encoded)
	f.Add(payload)
	f.Fuzz(func(t *testing.T, payload []byte) {
		framed := stateFormat.End(append(stateFormat.Begin(nil), payload...), 0)
		state, err := ParseState(base64.StdEncoding.AppendEncode(nil, framed))
		if err != nil {
			return
		}
		text := state.Encode()
		if parsed, err := ParseState(text); err != nil || !bytes.Equal(parsed.Encode(), text) {
			t.Fatalf("the state %+v became %+v, with the error %v", state, parsed, err)
		}
	})
}
