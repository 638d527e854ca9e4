package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"slices"
)

// NewHTTPClient returns a plain HTTP client for the requests that have no method of Client. It sends the credentials
// of o under the same conditions as a Client, but does not retry, fail over or follow redirects. It keeps up to
// maxIdleConnections to each node.
func (o Options) NewHTTPClient(maxIdleConnections int) *http.Client {
	transport := &http.Transport{
		MaxIdleConnsPerHost: maxIdleConnections,
		DisableKeepAlives:   maxIdleConnections == 0,
		DialTLSContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			// The transport does not cancel a dial when its request ends.
			ctx, cancel := context.WithTimeout(ctx, DefaultTimeout)
			defer cancel()
			return (&tls.Dialer{Config: o.newNodeTLSConfig(address)}).DialContext(ctx, network, address)
		},
	}
	return &http.Client{
		Transport:     tokenTransport{transport, o.Token},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// newNodeTLSConfig applies the certificate checks of discovery, as of MembersFile, to an address that the caller selected.
func (o *Options) newNodeTLSConfig(address string) *tls.Config {
	config := cmp.Or(o.TLSConfig.Clone(), &tls.Config{})
	if saved, isUsable := newMembersFile(o).loadMembers(); isUsable && !o.DisableDiscovery {
		discovery := (&memberDiscovery{known: saved}).newEndpointDiscovery(saved.LedgerID)
		if slices.ContainsFunc(o.Endpoints, func(text string) bool {
			configured, err := parseEndpoint(text)
			return err == nil && configured.hasAddress(address)
		}) {
			discovery.requiredLedgerID = ""
		}
		discovery.requireMemberCertificate(config)
	}
	return config
}

type tokenTransport struct {
	*http.Transport
	token string
}

func (t tokenTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if t.token == "" {
		return t.Transport.RoundTrip(request)
	}
	target, err := parseEndpoint(request.URL.Scheme + "://" + request.URL.Host)
	if err == nil {
		err = target.setToken(t.token)
	}
	if err != nil {
		if request.Body != nil {
			request.Body.Close()
		}
		return nil, err
	}
	request = request.Clone(request.Context())
	request.Header.Set("Authorization", target.authorization)
	return t.Transport.RoundTrip(request)
}
