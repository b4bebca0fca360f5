package codec_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/wuhollow/qshard/internal/format/codec"
)

type fields struct {
	fixed32         uint32
	fixed64, varint uint64
	flag            bool
	text            string
}

func encodeFields(f fields) []byte {
	return codec.AppendBytes(codec.AppendBool(codec.AppendUvarint(
		codec.AppendUint64(codec.AppendUint32(nil, f.fixed32), f.fixed64), f.varint), f.flag), f.text)
}

func decodeFields(data []byte) (fields, error) {
	d := codec.NewDecoder(data)
	f := fields{d.ReadUint32(), d.ReadUint64(), d.ReadUvarint(), d.ReadBool(), d.ReadString()}
	return f, d.Finish()
}

func TestFieldsRoundTripAndOtherLengthsFail(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := fields{
			rapid.Uint32().Draw(t, "fixed32"), rapid.Uint64().Draw(t, "fixed64"), rapid.Uint64().Draw(t, "varint"),
			rapid.Bool().Draw(t, "flag"), rapid.String().Draw(t, "text"),
		}
		encoded := encodeFields(expected)
		if decoded, err := decodeFields(encoded); err != nil || decoded != expected {
			t.Fatalf("decoded %+v with error %v, expected %+v", decoded, err, expected)
		}
		for size := range len(encoded) + 2 {
			_, err := decodeFields(append(encoded, 0)[:size])
			if size != len(encoded) && !errors.Is(err, codec.ErrMalformed) {
				t.Fatalf("%d of %d bytes gave error %v", size, len(encoded), err)
			}
		}
	})
}

func TestFailureIsSticky(t *testing.T) {
	d := codec.NewDecoder([]byte{100, 1, 2, 3, 4})
	if d.ReadCount() != 0 || !d.Failed() || d.ReadUint8() != 0 || d.Len() != 0 {
		t.Error("a count above the unread size did not fail all later reads")
	}
}

func TestAppendToAReadSliceLeavesTheBufferIntact(t *testing.T) {
	d := codec.NewDecoder([]byte{1, 'a', 7})
	if extended := append(d.ReadBytes(), 'b'); string(extended) != "ab" || d.ReadUint8() != 7 {
		t.Error("the append overwrote the next field")
	}
}

var testFormat = codec.Format{Magic: "TEST", Version: 3}

func TestEnvelope(t *testing.T) {
	if checksum := codec.Checksum([]byte("123456789")); checksum != 0xe3069283 {
		t.Errorf("checksum is %08x, expected the CRC-32C check value e3069283", checksum)
	}
	envelope := testFormat.End(append(testFormat.Begin([]byte("prefix")), "payload"...), len("prefix"))[len("prefix"):]
	if payload, err := testFormat.Open(envelope); err != nil || string(payload) != "payload" {
		t.Fatalf("envelope %s gave payload %q and error %v", hex.EncodeToString(envelope), payload, err)
	}
	for bit := range 8 * len(envelope) {
		damaged := bytes.Clone(envelope)
		damaged[bit/8] ^= 1 << (bit % 8)
		if _, err := testFormat.Open(damaged); !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("flipping bit %d gave error %v", bit, err)
		}
	}
	_, err := codec.Format{Magic: "TEST", Version: 2}.Open(envelope)
	if err == nil || errors.Is(err, codec.ErrMalformed) || !strings.Contains(err.Error(), "version is 3") {
		t.Errorf("another version gave error %v, expected one that names it and is not corruption", err)
	}
}

func TestOpenAnyVersion(t *testing.T) {
	for stored := range uint8(5) {
		writer := codec.Format{Magic: "TEST", Version: stored}
		envelope := writer.End(append(writer.Begin(nil), "payload"...), 0)
		payload, version, err := testFormat.OpenAnyVersion(envelope)
		isReadable := 1 <= stored && stored <= 3
		if (err == nil) != isReadable || isReadable && (version != stored || string(payload) != "payload") {
			t.Errorf("OpenAnyVersion of version %d gave payload %q, version %d and error %v",
				stored, payload, version, err)
		}
		if _, err := testFormat.Open(envelope); (err == nil) != (stored == 3) {
			t.Errorf("Open of version %d gave error %v", stored, err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(encodeFields(fields{1, 2, 300, true, "text"}))
	f.Add(testFormat.End(testFormat.Begin(nil), 0))
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := decodeFields(data); err == nil {
			if again, err := decodeFields(encodeFields(decoded)); err != nil || again != decoded {
				t.Errorf("%+v changed to %+v with error %v", decoded, again, err)
			}
		}
		payload, err := testFormat.Open(data)
		if err == nil && !bytes.Equal(testFormat.End(append(testFormat.Begin(nil), payload...), 0), data) {
			t.Errorf("envelope %x is not the encoding of its payload", data)
		}
	})
}
