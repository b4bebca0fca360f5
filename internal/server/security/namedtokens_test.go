package security

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
)

func TestInvalidTokenDefinitionChangesNothing(t *testing.T) {
	layout := generateLayout(t)
	requireNoError(t, layout.CreateToken(&TokenDefinition{Name: "used", Verbs: []string{"read"}}))
	before := digestDirectory(layout.GetNodeDirectory())
	read := []string{"read"}
	for expected, definition := range map[string]TokenDefinition{
		"expected 1 to 64":     {Name: "../x", Verbs: read},
		"that of a role":       {Name: "write", Verbs: read},
		"exists":               {Name: "used", Verbs: read},
		"no verb":              {Name: "a"},
		"expected one of":      {Name: "a", Verbs: []string{"admin"}},
		"control character":    {Name: "a", Verbs: read, Scope: Scope{AccountPrefix: "a\nwrite"}},
		"collection is empty":  {Name: "a", Verbs: read, Scope: Scope{Collections: []string{""}}},
		"the whole cluster":    {Name: "a", Verbs: []string{"stop"}, Scope: Scope{AccountPrefix: "a"}},
		"covers a whole accou": {Name: "a", Verbs: []string{"rollback"}, Scope: Scope{Collections: []string{"c"}}},
	} {
		if err := layout.CreateToken(&definition); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%+v: error %v, expected %q", definition, err, expected)
		}
	}
	if digestDirectory(layout.GetNodeDirectory()) != before {
		t.Error("the node directory has changed")
	}
}

func TestConcurrentTokenUpdatesAllApply(t *testing.T) {
	const tokenCount = 20
	layout := generateLayout(t)
	path := layout.getNodeFile(tokenHashesName)
	text, err := os.ReadFile(path)
	requireNoError(t, err)
	// As an editor on Windows saves it.
	edited := byteOrderMark + "# comment\r\n\r\n" + strings.TrimSpace(strings.ReplaceAll(string(text), "\n", "\r\n"))
	requireNoError(t, os.WriteFile(path, []byte(edited), secretFileMode))
	scope := Scope{AccountPrefix: `a "b" `, Collections: []string{"c", "d é"}}
	var updates sync.WaitGroup
	for index := range tokenCount {
		updates.Go(func() {
			name := fmt.Sprint("t", index)
			err := layout.CreateToken(&TokenDefinition{Name: name, Verbs: []string{"write"}, Scope: scope})
			if err == nil && index%2 == 1 {
				err = layout.RevokeToken(name)
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
	updates.Wait()
	grants, err := layout.ListTokens()
	if err != nil || len(grants) != len(rolePermissions)+tokenCount/2 {
		t.Fatalf("%d tokens, error %v", len(grants), err)
	}
	grant, failure := loadTestGuard(t, layout).AuthorizeConnection(nil, readToken(t, layout, "t0"))
	if expected := (&Grant{"t0", PermissionMonitor | PermissionWrite, scope}); !grant.Equal(expected) {
		t.Errorf("the grant is %+v with error %v, expected %+v", grant, failure, expected)
	}
}

func TestTokenHashesWithAnAmbiguousScopeAreRefused(t *testing.T) {
	line := fmt.Sprintf(`token %x {"name":"a","allow":["read"],"accounts":"a:"}`+"\n", digestToken("a"))
	_, err := parseTokenHashes(line + line)
	requireNoError(t, err)
	for _, text := range []string{
		line + formatTokenHash(RoleWrite, "a"), formatTokenHash(RoleWrite, "a") + line,
		line + strings.Replace(line, "a:", "b:", 1), strings.Replace(line, "accounts", "account", 1),
		strings.Replace(line, "}", `,"accounts":""}`, 1), line[:len(line)-3],
	} {
		if _, err := parseTokenHashes(text); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}
