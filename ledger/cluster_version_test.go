package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAValidUpgradeRecordRaisesTheClusterVersion(t *testing.T) {
	version := ClusterVersion1
	for payload, expected := range map[string]error{
		"": ErrInvalidUpgrade, "\x01\x00": ErrInvalidUpgrade, "\x02": ErrInvalidUpgrade, "\x02\x00\x00": ErrInvalidUpgrade, "\x63unknown fields": ErrUnsupportedFormat,
	} {
		require.ErrorIs(t, version.ApplyRecord(&Record{Kind: KindUpgrade, Payload: []byte(payload)}), expected, "payload %q", payload)
	}
	payload := Upgrade{ClusterVersion: ClusterVersion2, Principal: "admin"}.AppendPayload(nil)
	require.Equal(t, "\x02\x05admin", string(payload))
	require.NoError(t, version.ApplyRecord(&Record{Kind: KindCheckpoint, Payload: payload}))
	require.Equal(t, ClusterVersion1, version)

	require.NoError(t, version.ApplyRecord(&Record{Kind: KindUpgrade, Payload: payload}))
	require.Equal(t, ClusterVersion2, version)
	require.ErrorIs(t, version.ApplyRecord(&Record{Kind: KindUpgrade, Payload: payload}), ErrInvalidUpgrade)
}

func FuzzDecodeUpgrade(f *testing.F) {
	f.Add([]byte("\x02\x05admin"))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if upgrade, err := DecodeUpgrade(ClusterVersion1, payload); err == nil {
			require.Equal(t, payload, upgrade.AppendPayload(nil))
		}
	})
}
