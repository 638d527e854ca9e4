package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"slices"
	"sync"
)

// NewHTTPClient returns a plain HTTP client for the requests that have no method of Client. It sends the credentials
// of o under the same conditions as a Client, but repeats only a request whose certificate was refused, and does not fail over or follow redirects.
// It keeps up to maxIdleConnections to each node.
func (o Options) NewHTTPClient(maxIdleConnections int) *http.Client {
	return &http.Client{
		Transport:     &credentialTransport{options: &o, maxIdleConnections: maxIdleConnections},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// newNodeTLSConfig applies the certificate checks of discovery to an address that the caller selected. Unless that is
// in Endpoints, its certificate must name a node of ledgerID, which is empty if the ledger is unknown.
func (o *Options) newNodeTLSConfig(address, ledgerID string) *tls.Config {
	config := cmp.Or(o.TLSConfig.Clone(), &tls.Config{})
	config.RootCAs = o.getRoots(0)
	members := &memberDiscovery{}
	if saved, isUsable := newMembersFile(o).loadMembers(); isUsable && !o.DisableDiscovery {
		members.known, ledgerID = saved, saved.LedgerID
	}
	if o.isConfiguredAddress(address) {
		ledgerID = ""
	}
	members.newEndpointDiscovery(ledgerID).requireMemberCertificate(config)
	return config
}

func (o *Options) isConfiguredAddress(address string) bool {
	return slices.ContainsFunc(o.Endpoints, func(text string) bool {
		configured, err := parseEndpoint(text)
		return err == nil && configured.hasAddress(address)
	})
}

// credentialTransport adds the token, and drops its connections when they no longer match the credential files.
type credentialTransport struct {
	options            *Options
	maxIdleConnections int

	mutex sync.Mutex
	// current is replaced as a whole, since an http.Transport cannot drop a connection that is in use.
	current *http.Transport
	// servers holds a verification of each certificate that current has accepted.
	servers []serverTrust
}

// getTransport returns a new transport if the current one is outdated, or is connected to a server that is no longer trusted.
func (t *credentialTransport) getTransport(outdated *http.Transport) *http.Transport {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isUsable := t.current != nil && t.current != outdated
	for index := range t.servers {
		isUsable = isUsable && t.servers[index].isTrusted()
	}
	if !isUsable {
		if t.current != nil {
			t.current.CloseIdleConnections()
		}
		t.current, t.servers = &http.Transport{MaxIdleConnsPerHost: t.maxIdleConnections, DisableKeepAlives: t.maxIdleConnections == 0, DialTLSContext: t.dialNode}, nil
	}
	return t.current
}

func (t *credentialTransport) dialNode(ctx context.Context, _, address string) (net.Conn, error) {
	// The transport does not cancel a dial when its request ends.
	ctx, cancel := context.WithTimeout(ctx, DefaultTimeout)
	defer cancel()
	plain, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	socket, trust, err := startTLS(ctx, plain, address, t.options, t.options.newNodeTLSConfig(address, t.options.LedgerID))
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if trust.presented != nil && !slices.ContainsFunc(t.servers, func(known serverTrust) bool { return known.presented[0].Equal(trust.presented[0]) }) {
		t.servers = append(t.servers, trust)
	}
	return socket, err
}

func (t *credentialTransport) CloseIdleConnections() {
	t.getTransport(nil).CloseIdleConnections()
}

func (t *credentialTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if t.options.Token != "" {
		target, err := parseEndpoint(request.URL.Scheme + "://" + request.URL.Host)
		if err == nil {
			err = target.setToken(t.options.Token)
		}
		if err != nil {
			if request.Body != nil {
				request.Body.Close()
			}
			return nil, err
		}
		request = request.Clone(request.Context())
		request.Header.Set("Authorization", target.authorization)
	}
	transport := t.getTransport(nil)
	response, err := transport.RoundTrip(request)
	if err != nil || response.StatusCode != http.StatusUnauthorized || !t.options.reloadsCertificate() || request.Body != nil && request.GetBody == nil {
		return response, err
	}
	// The connection may have presented a certificate that was replaced since. A refused request had no effect.
	response.Body.Close()
	if request = request.Clone(request.Context()); request.GetBody != nil {
		if request.Body, err = request.GetBody(); err != nil {
			return nil, err
		}
	}
	return t.getTransport(transport).RoundTrip(request)
}
