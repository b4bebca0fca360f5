package transport

import (
	"bytes"
	"crypto/tls"
	"reflect"
	"slices"
)

// tlsInputBytes lets a tls.Conn move a record to the buffer's start instead of growing it.
const tlsInputBytes = 64 << 10

// tlsInput points to the input buffers of a tls.Conn. They grow to 40 KiB, and crypto/tls has no way to free them,
// so a detached socket reads through one buffer of the loop and keeps only an incomplete record.
// See journal/bugs/idle-tls-clients-exceed-memory.md.
type tlsInput struct {
	records, handshake *bytes.Buffer
	// plaintext reads a part of the array of records.
	plaintext *bytes.Reader
}

// findTLSInput returns nil if crypto/tls has other fields, which only costs memory, and fails a test.
func findTLSInput(secure *tls.Conn) *tlsInput {
	input := &tlsInput{
		records: findField[bytes.Buffer](secure, "rawInput"), handshake: findField[bytes.Buffer](secure, "hand"),
		plaintext: findField[bytes.Reader](secure, "input"),
	}
	if input.records == nil || input.handshake == nil || input.plaintext == nil {
		return nil
	}
	return input
}

func findField[T any](secure *tls.Conn, name string) *T {
	field := reflect.ValueOf(secure).Elem().FieldByName(name)
	if !field.IsValid() || field.Type() != reflect.TypeFor[T]() {
		return nil
	}
	return (*T)(field.Addr().UnsafePointer())
}

// borrowBuffer makes the connection use shared until releaseBuffer.
func (t *tlsInput) borrowBuffer(shared []byte) {
	if t != nil {
		*t.records = *bytes.NewBuffer(append(shared[:0], t.records.Bytes()...))
	}
}

// releaseBuffer follows a Read that has failed, which leaves no plaintext.
func (t *tlsInput) releaseBuffer() {
	if t == nil {
		return
	}
	t.plaintext.Reset(nil)
	*t.records = *bytes.NewBuffer(slices.Concat(t.records.Bytes()))
	if t.handshake.Len() == 0 {
		*t.handshake = bytes.Buffer{}
	}
}

func (t *tlsInput) countUnread() int {
	if t == nil {
		return 0
	}
	return t.records.Len() + t.handshake.Len()
}
