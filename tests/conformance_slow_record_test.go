//go:build process

package tests

import (
	"context"
	"crypto/tls"
	"encoding/pem"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/conformance"
)

// slowRecordListener spreads each large TLS record over recordDuration.
type slowRecordListener struct {
	net.Listener
	recordDuration time.Duration
}

type slowRecordSocket struct {
	net.Conn
	recordDuration time.Duration
}

func (l slowRecordListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	return slowRecordSocket{socket, l.recordDuration}, err
}

func (s slowRecordSocket) Write(record []byte) (writtenBytes int, err error) {
	const segmentCount = 100
	if len(record) < 8<<10 {
		return s.Conn.Write(record)
	}
	for segment := range slices.Chunk(record, len(record)/segmentCount) {
		time.Sleep(s.recordDuration / segmentCount)
		byteCount, err := s.Conn.Write(segment)
		if writtenBytes += byteCount; err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}

func TestConformanceOfATLSRecordThatOutlastsTheAttemptTimeout(t *testing.T) {
	const attemptTimeout = 2 * time.Second
	runWithClientsThatHave(t, featureSlowLinks, func(ctx context.Context, t *testing.T, program []string) {
		directory := t.TempDir()
		var endpoints []string
		for range 3 {
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				fmt.Fprint(writer, strings.Repeat(" ", 16<<10)+`{"key":"photo","value":"large","transaction_id":"2.2","read_at":"2.2"}`)
			}))
			server.Listener, server.TLS = slowRecordListener{server.Listener, attemptTimeout * 3 / 2}, &tls.Config{DynamicRecordSizingDisabled: true}
			server.StartTLS()
			t.Cleanup(server.Close)
			endpoints = append(endpoints, server.URL)
			require.NoError(t, os.WriteFile(filepath.Join(directory, "ca.crt"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
		}
		require.NoError(t, os.WriteFile(filepath.Join(directory, "endpoints"), []byte(strings.Join(endpoints, "\n")), 0o600))
		require.NoError(t, os.WriteFile(filepath.Join(directory, "token"), []byte("mock"), 0o600))
		d := startDriver(ctx, t, program, conformance.Configuration{Credentials: directory, TimeoutSeconds: 30, AttemptTimeoutSeconds: attemptTimeout.Seconds()})
		require.Equal(t, "large", string(d.runCommand(conformance.Command{Operation: conformance.Get, Key: "photo"})[0].Value))
	})
}
