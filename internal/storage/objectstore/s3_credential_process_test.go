package objectstore

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCredentialProcessEndsAtItsTimeout(t *testing.T) {
	_, err := runCredentialProcess("sleep 5", time.Millisecond)
	require.ErrorContains(t, err, "did not end within 1ms")
}

func TestCredentialsOfAProcessAreKeptUntilTheyExpire(t *testing.T) {
	path, outputPath := filepath.Join(t.TempDir(), "credentials"), filepath.Join(t.TempDir(), "output")
	require.NoError(t, os.WriteFile(path, []byte("[default]\ncredential_process = cat "+outputPath), 0o600))
	provider := newCredentials(path)
	for _, call := range []struct{ keyID, year, expected string }{{"first", "2001", "first"}, {"second", "2200", "second"}, {"third", "2200", "second"}} {
		output := `{"Version": 1, "AccessKeyId": "` + call.keyID + `", "SecretAccessKey": "secret", "SessionToken": "token", "Expiration": "` + call.year + `-01-01T00:00:00Z"}`
		require.NoError(t, os.WriteFile(outputPath, []byte(output), 0o600))
		value, err := provider.GetWithContext(nil)
		require.NoError(t, err)
		require.Equal(t, []string{call.expected, "secret", "token"}, []string{value.AccessKeyID, value.SecretAccessKey, value.SessionToken})
	}
}
