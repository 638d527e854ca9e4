package client

import (
	"context"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNameWithAPausedAddressLeadsToTheNextOne(t *testing.T) {
	paused, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer paused.Close()
	_, port, _ := net.SplitHostPort(paused.Addr().String())
	live, err := net.Listen("tcp", "127.0.0.2:"+port)
	if err != nil {
		t.Skipf("needs a second loopback address: %v", err)
	}
	server := &http.Server{Handler: respondCommitted}
	defer live.Close()
	go func() { _ = server.Serve(live) }()

	c := newMockClient(t, Options{Endpoints: []string{"http://localhost:" + port}, AttemptTimeout: 500 * time.Millisecond})
	c.balancer.endpoints[0].dialer.lookupHost = func(context.Context, string) ([]string, error) { return []string{"127.0.0.1", "127.0.0.2"}, nil }
	putKey(t, c)
}

func TestPausedAddressIsNotDialledTwice(t *testing.T) {
	first, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer first.Close()
	_, port, _ := net.SplitHostPort(first.Addr().String())
	// 127.0.0.2 refuses connections.
	for _, host := range []string{"127.0.0.3", "127.0.0.4"} {
		listener, err := net.Listen("tcp", net.JoinHostPort(host, port))
		if err != nil {
			t.Skipf("needs further loopback addresses: %v", err)
		}
		defer listener.Close()
	}
	c := newMockClient(t, Options{Endpoints: []string{"http://localhost:" + port}, AttemptTimeout: time.Millisecond})
	target := c.balancer.endpoints[0]
	target.dialer.lookupHost = func(context.Context, string) ([]string, error) {
		return []string{"127.0.0.1", "127.0.0.2", "127.0.0.3", "127.0.0.4"}, nil
	}
	dialExpectedHost := func(expectedHost string) *connection {
		link, err := dialEndpoint(t.Context(), target, &c.options)
		require.NoError(t, err)
		t.Cleanup(link.closeSocket)
		require.Equal(t, net.JoinHostPort(expectedHost, port), link.socket.RemoteAddr().String())
		return link
	}
	runUnansweredAttempt := func(link *connection) {
		c.runAttempt(t.Context(), &attempt{endpoint: target, connection: link, startTime: time.Now()}, &request{target: probePath})
	}
	active, idle := dialExpectedHost("127.0.0.1"), dialExpectedHost("127.0.0.1")
	runUnansweredAttempt(active)
	runUnansweredAttempt(dialExpectedHost("127.0.0.3"))
	dialExpectedHost("127.0.0.4")
	runUnansweredAttempt(idle)
	dialExpectedHost("127.0.0.4")
}
