package cmdline

import (
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/admin/provision"
)

func TestCredentialFlagReplacesEveryCredentialOfTheEnvironment(t *testing.T) {
	directory := t.TempDir() + "/clerk"
	require.NoError(t, provision.WriteCredentials(directory, provision.Credentials{Token: "clerk"}))
	for name, value := range map[string]string{"TOKEN": "admin", "TOKEN_FILE": "admin.token", "CERT_FILE": "admin.crt", "KEY_FILE": "admin.key", "CREDENTIALS": "", "CA_FILE": ""} {
		t.Setenv("LEDGERKV_"+name, value)
	}
	for _, test := range []struct {
		arguments []string
		expected  client.CredentialFiles
	}{
		{nil, client.CredentialFiles{Token: "admin.token", Certificate: "admin.crt", Key: "admin.key"}},
		{[]string{"--credentials", directory}, client.CredentialFiles{Token: directory + "/token"}},
		{[]string{"--token-file", "clerk.token"}, client.CredentialFiles{Token: "clerk.token"}},
		{[]string{"--cert-file", "clerk.crt", "--key-file", "clerk.key"}, client.CredentialFiles{Certificate: "clerk.crt", Key: "clerk.key"}},
	} {
		command := &cobra.Command{}
		flags := AddConnectionFlags(command)
		require.NoError(t, command.ParseFlags(test.arguments))
		actual, token, err := flags.FindCredentialFiles()
		require.NoError(t, err)
		require.Equal(t, test.expected, actual, test.arguments)
		require.Empty(t, token)
	}
}

func TestCredentialsSelectTheirOwnEndpoints(t *testing.T) {
	loadEndpoints := func(credentials provision.Credentials) ([]string, error) {
		directory := t.TempDir() + "/clerk"
		require.NoError(t, provision.WriteCredentials(directory, credentials))
		command := &cobra.Command{}
		flags := AddConnectionFlags(command)
		require.NoError(t, command.ParseFlags([]string{"--credentials", directory}))
		options, err := flags.LoadClientOptions()
		return options.Endpoints, err
	}
	t.Setenv(EndpointsVariable, "")
	_, err := loadEndpoints(provision.Credentials{Token: "clerk"})
	require.ErrorContains(t, err, "name no endpoint")

	t.Setenv(EndpointsVariable, "http://variable.invalid:1")
	actual, err := loadEndpoints(provision.Credentials{Token: "clerk"})
	require.NoError(t, err)
	require.Equal(t, []string{"http://variable.invalid:1"}, actual)
	actual, err = loadEndpoints(provision.Credentials{Token: "clerk", Endpoints: []string{"https://directory.invalid:1"}})
	require.NoError(t, err)
	require.Equal(t, []string{"https://directory.invalid:1"}, actual)
}
