package record

import "github.com/wuhollow/qshard/internal/format/codec"

// ReservedAccountPrefix begins the accounts in which nodes keep records of their own. No user's name has a control
// character, so none collides with them, and they sort before all others.
const ReservedAccountPrefix = "\x01qshard."

// IsReservedAccount reports whether name begins with ReservedAccountPrefix.
func IsReservedAccount(name []byte) bool {
	return len(name) > len(ReservedAccountPrefix) && string(name[:len(ReservedAccountPrefix)]) == ReservedAccountPrefix
}

// FirstUserAccountCursor is the cursor from which a list of accounts has none that is reserved.
var FirstUserAccountCursor = []byte{ReservedAccountPrefix[0] + 1}

// validateStoredAccount is ValidateAccount that also accepts a reserved name if allowsReserved.
func validateStoredAccount(name []byte, allowsReserved bool) error {
	if allowsReserved && IsReservedAccount(name) {
		name = name[1:]
	}
	return ValidateAccount(name)
}

// ViewQueryAccount returns the Account of an encoded query, at less cost than ParseQuery.
func ViewQueryAccount(encoded []byte) []byte {
	d := codec.NewDecoder(encoded)
	d.ReadUint8()
	return d.ReadBytes()
}
