package transaction

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

var testSessionID = ledger.FormatSessionID("gate-17", "secret")

func FuzzClassifyClientID(f *testing.F) {
	const tag = `(?:@[0-9a-f]{8})?$`
	patterns := map[ClientKind]*regexp.Regexp{
		SessionClient:        regexp.MustCompile(`^((?s:.*)~s[0-9a-f]{32})(?:\.[0-9]{1,2})?` + tag),
		IdempotencyKeyClient: regexp.MustCompile(`^((?s:.*)~k[0-9a-f]{32})$`),
		ImportClient:         regexp.MustCompile(`^(import\.[0-9a-f]{24})` + tag),
	}
	outboxPattern := regexp.MustCompile(`^((?s:.*))\.[0-9]{1,2}(@[0-9a-f]{8})?$`)
	for _, name := range []string{
		"", ".", "gate-17", testSessionID, testSessionID + "0", strings.ToUpper(testSessionID), "~s" + strings.Repeat("g", 32), "~s" + strings.Repeat("/", 32), "~k" + strings.Repeat("a", 32),
		"import." + strings.Repeat("0", 24), "ximport." + strings.Repeat("0", 24), "abcdefghijklmn27", "abcdefghijklmn28", "gate.0123456789abcdef0123", "gate0123456789abcdef0123",
	} {
		for _, suffix := range []string{"", ".", ".7", ".31", ".317", "@0123abcd", ".7@0123abcd", ".7@0123abcx"} {
			f.Add(name + suffix)
		}
	}
	f.Fuzz(func(t *testing.T, clientID string) {
		expectedKind, expectedName := ChosenClient, clientID
		for kind, pattern := range patterns {
			if match := pattern.FindStringSubmatch(clientID); match != nil {
				expectedKind, expectedName = kind, match[1]
			}
		}
		kind, name := ClassifyClientID([]byte(clientID))
		require.Equal(t, expectedKind, kind)
		require.Equal(t, expectedName, string(name))
		opening, actualTag, isValid := SplitLegacyOutboxID([]byte(clientID))
		match := outboxPattern.FindStringSubmatch(clientID)
		if require.Equal(t, match != nil, isValid); isValid {
			require.Equal(t, match[1:], []string{string(opening), string(actualTag)})
		}
	})
}

func TestClientKeyIsScopedByItsKindFromVersion3(t *testing.T) {
	const tag, outboxID, importID = "@0123abcd", "abcdefghijklmnop.3", "import.0123456789abcdef01234567"
	for _, testCase := range []struct{ principal, clientID, expected string }{
		{"clerk", "gate-17" + tag, "clerk\x00gate-17" + tag},
		{"clerk", testSessionID + ".5" + tag, "\x00" + testSessionID},
		{"clerk", outboxID + tag, "clerk\x00" + outboxID + tag},
		{"clerk", importID + tag, "clerk\x00" + importID},
		{ClaimPrincipal, testSessionID, ClaimPrincipal + "\x00" + testSessionID},
	} {
		getKey := func(version ledger.ClusterVersion) string {
			return string(AppendClientKey(nil, version, []byte(testCase.principal), []byte(testCase.clientID)))
		}
		require.Equal(t, testCase.principal+"\x00"+testCase.clientID, getKey(ledger.ClusterVersion2), "key at version 2")
		require.Equal(t, testCase.expected, getKey(ledger.ClusterVersion3), "key at version 3")
	}
}
