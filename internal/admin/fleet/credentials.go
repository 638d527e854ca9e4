package fleet

import (
	"cmp"
	"fmt"

	"hubbard.example/ledgerkv/client"
)

// newClient reads the cluster's credential files. What the inventory states
// overrides the contents of the credentials directory.
func (c Cluster) newClient() (connection *client.Client, endpoints []string, err error) {
	var files client.CredentialFiles
	if c.CredentialsDirectory != "" {
		if files, err = client.FindCredentialFiles(c.CredentialsDirectory); err != nil {
			return nil, nil, err
		}
	}
	files.Authority, files.Token = cmp.Or(c.CAFile, files.Authority), cmp.Or(c.TokenFile, files.Token)
	options, err := files.LoadOptions()
	if err != nil {
		return nil, nil, err
	}
	if len(c.Endpoints) > 0 {
		options.Endpoints, options.DisableDiscovery = c.Endpoints, true
	} else if len(options.Endpoints) == 0 {
		return nil, nil, fmt.Errorf("neither the inventory nor %s lists an endpoint", c.CredentialsDirectory)
	}
	connection, err = client.New(options)
	return connection, options.ResolveEndpoints(), err
}
