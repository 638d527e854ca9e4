package objectstore

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSecretKeyIsUsedWholeOrRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "credentials")
	for _, name := range []string{"AWS_PROFILE", "AWS_ACCESS_KEY_ID", "AWS_ACCESS_KEY"} {
		t.Setenv(name, "")
	}
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", path)
	t.Setenv("AWS_CONFIG_FILE", path+".absent")
	const start = "[other]\naws_secret_access_key = other\n[default] # comment\r\n; comment\nAWS_ACCESS_KEY_ID=id#1\naws_secret_access_key = "
	for _, secret := range []string{"abc#123", "abc;123", "#abc", `abc\`, "`abc`123", "`abc", "%(aws_access_key_id)s", `a"b'c=:`, `"abc #123"`} {
		require.NoError(t, os.WriteFile(path, []byte(start+secret+"\r\nregion = test\n"), 0o600))
		for _, credentialsFile := range []string{path, ""} {
			actual, err := newCredentials(credentialsFile).GetWithContext(nil)
			require.NoError(t, err)
			require.Equal(t, []string{"id#1", strings.Trim(secret, `"`)}, []string{actual.AccessKeyID, actual.SecretAccessKey})
		}
	}
	for content, expectedMessage := range map[string]string{
		start + "abc #123":                          "line 6: aws_secret_access_key has # or ;",
		start + "abc\naws_secret_access_key = abcd": "second value",
		"[default]\ncredential_process = abc x#1":   "move the command to a script",
		"[default]\naccess_key = abc":               "has no aws_access_key_id",
	} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		_, err := newCredentials(path).GetWithContext(nil)
		require.ErrorContains(t, err, expectedMessage)
		require.NotContains(t, strings.ReplaceAll(err.Error(), path, ""), "abc")
	}
}

func FuzzParseCredentialSettings(f *testing.F) {
	f.Add("[default]\naws_secret_access_key = 'a#b'\ncredential_process: a ;b")
	f.Fuzz(func(t *testing.T, text string) {
		settings, _ := parseCredentialSettings(text, "default")
		for _, value := range settings {
			require.Contains(t, text, value)
		}
	})
}
