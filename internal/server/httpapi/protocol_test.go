package httpapi

import (
	"crypto/tls"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A close with unread input resets the connection, which can discard the response (RFC 9112, section 9.6).
func TestLastResponseIsNotFollowedByReset(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	body := strings.Repeat("v", 4*maxHeaderBytes)
	for _, version := range []string{"HTTP/1.1\r\nConnection: close", "HTTP/1.0"} {
		client := f.dialServer().sendText(fmt.Sprintf("PUT /v1/kv/a?x %s\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", version, len(body), body))
		require.Equal(t, 400, client.receiveResponse().statusCode)
		_, err := client.reader.ReadByte()
		require.ErrorIs(t, err, io.EOF)
		require.NoError(t, client.Close())
	}
}

func TestBodyWithoutFramingIsRefused(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	client := f.dialServer().sendHeader("PUT /v1/kv/a", "transfer-Encoding: identity").sendText("value")
	client.receiveResponse().requireError(400, "invalid_request", "refused", "Transfer-Encoding")
	_, err := client.reader.ReadByte()
	require.ErrorIs(t, err, io.EOF)
	require.NoError(t, client.Close())
	require.Empty(t, f.backend.getWrittenKeys())
}

func TestAdministrationIgnoresNoCondition(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	for _, request := range []string{"DELETE /v1/members/2", "PUT /v1/members/2", "PUT /v1/leader", "DELETE /v1/principals/a", "PUT /v1/principals/a"} {
		method, target, _ := strings.Cut(request, " ")
		for _, name := range writeHeaders {
			f.sendRequest(method, target, "", name, "1").requireError(400, "invalid_request", "refused", "header "+name)
		}
		if method == "DELETE" {
			f.sendRequest(method, target, `{"transaction_id":"2.3"}`).requireError(400, "invalid_request", "refused", "DELETE takes none")
		}
	}
}

func TestHeadMatchesGet(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.sendRequest("PUT", "/v1/kv/a", "value")
	get, head := f.sendRequest("GET", "/v1/kv/a", ""), f.sendRequest("HEAD", "/v1/kv/a", "")
	for _, name := range []string{"ETag", "Content-Length", "Cache-Control"} {
		require.NotEmpty(t, get.header.Get(name))
		require.Equal(t, get.header.Get(name), head.header.Get(name))
	}
}

func TestRepeatedAuthorizationIsRefused(t *testing.T) {
	f := startAuthenticatedFixture(t, clerkRecord)
	f.sendRequest("GET", "/v1/whoami", "", "Authorization", "Bearer "+getToken("clerk"), "Authorization", "Bearer "+getToken("other")).
		requireError(401, "unauthenticated", "", "repeated")
}

func TestHandshakeAcceptsHTTP10(t *testing.T) {
	f := startTLSFixture(t, time.Hour)
	f.options.TLSConfig.NextProtos = []string{"http/1.0"}
	require.NoError(t, tls.Client(f.dialServer(), f.options.TLSConfig).Handshake())
}
