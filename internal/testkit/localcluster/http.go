package localcluster

import (
	"net/http"

	"hubbard.example/ledgerkv/client"
)

// NewHTTPClient returns a plain HTTP client with the TLSConfig and the Token of
// options. Without keepsConnections, no restart leaves it a stale connection.
func NewHTTPClient(options client.Options, keepsConnections bool) *http.Client {
	return &http.Client{Transport: tokenTransport{
		Transport: &http.Transport{TLSClientConfig: options.TLSConfig.Clone(), DisableKeepAlives: !keepsConnections},
		token:     options.Token,
	}}
}

type tokenTransport struct {
	*http.Transport
	token string
}

func (t tokenTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if t.token != "" {
		request = request.Clone(request.Context())
		request.Header.Set("Authorization", "Bearer "+t.token)
	}
	return t.Transport.RoundTrip(request)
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
