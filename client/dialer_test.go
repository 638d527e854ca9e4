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
