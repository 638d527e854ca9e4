package localcluster

import (
	"net/http"

	"hubbard.example/ledgerkv/client"
)

// NewHTTPClient returns a plain HTTP client with the TLSConfig and the Token of
// options. Without keepsConnections, no restart leaves it a stale connection.
func NewHTTPClient(options client.Options, keepsConnections bool) *http.Client {
	if keepsConnections {
		return options.NewHTTPClient(http.DefaultMaxIdleConnsPerHost)
	}
	return options.NewHTTPClient(0)
}

// GetClientOptions returns the endpoints and, with Options.UseTLS, the first admin's credentials.
func (c *Cluster) GetClientOptions() client.Options {
	options := c.Nodes[0].credentials
	options.Endpoints, options.MembersFile = c.GetEndpoints(), ""
	return options
}

// GetClientOptions is that of the Cluster, for this node alone.
func (n *Node) GetClientOptions() client.Options {
	options := n.credentials
	options.Endpoints, options.DisableDiscovery = []string{n.Endpoint}, true
	return options
}
