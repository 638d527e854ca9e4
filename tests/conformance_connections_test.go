//go:build process

package tests

import (
	"context"
	"encoding/binary"
	"encoding/pem"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"unicode/utf16"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/conformance"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

func TestTypeScriptClientBoundsTheConnectionsOfABurst(t *testing.T) {
	t.Parallel()
	const callCount, maxConnectionCount = 3000, 1000
	var connectionCount atomic.Int64
	server := httptest.NewUnstartedServer(http.HandlerFunc(serveHealthyRequest))
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connectionCount.Add(1)
		}
	}
	server.Start()
	t.Cleanup(server.Close)
	d := startDriver(newContext(t), t, getDriverCommand(t, "typescript"), conformance.Configuration{Endpoints: []string{server.URL}, AttemptTimeoutSeconds: 3600})
	d.runCommand(conformance.Command{Operation: conformance.Update, Key: "key", Number: callCount})
	require.Less(t, connectionCount.Load(), int64(maxConnectionCount))
}

func TestTypeScriptCallLeavesItsQueueBeforeItsDeadline(t *testing.T) {
	t.Parallel()
	// Timers fire in the order of their times, however late.
	const script = `
const queue = new (require(process.argv[1]).WaitQueue)(() => undefined, "exhausted");
queue.acquireResource(performance.now() + 1000).catch((error) => console.log(error.code));
setTimeout(() => console.log("too late to start"), 900);`
	modulePath := filepath.Join(filepath.Dir(getDriverCommand(t, "typescript")[1]), "../src/wait_queue.js")
	output, err := exec.CommandContext(newContext(t), "node", "--eval", script, modulePath).CombinedOutput()
	require.NoError(t, err, string(output))
	require.Equal(t, "timeout\ntoo late to start\n", string(output))
}

func TestConformanceOfConcatenatedCAFiles(t *testing.T) {
	encodeUTF16 := func(text string) string {
		content, _ := binary.Append(nil, binary.LittleEndian, utf16.Encode([]rune("\ufeff"+text))) // Integers always encode.
		return string(content)
	}
	runWithEachClient(t, func(ctx context.Context, t *testing.T, program []string) {
		server := httptest.NewTLSServer(http.HandlerFunc(serveHealthyRequest))
		t.Cleanup(server.Close)
		other := string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: createUntrustedConfig(t).Certificates[0].Certificate[0]}))
		own := string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))
		for _, bundle := range []string{
			strings.TrimSpace(other) + own,
			"# \xe9\n" + other + encodeUTF16(own),
			other + "\ufeff  " + strings.ReplaceAll(own, "\n", "\r  "),
		} {
			configuration := writeServerCredentials(t, server)
			require.NoError(t, os.WriteFile(filepath.Join(configuration.Credentials, "ca.crt"), []byte(bundle), 0o600))
			require.NoError(t, os.WriteFile(filepath.Join(configuration.Credentials, "token"), []byte(encodeUTF16("mock")), 0o600))
			startDriver(ctx, t, program, configuration).putValue("key", nil)
		}
	})
}

// startForwarder returns the URL of a TCP proxy that leads to upstreamURL.
func startForwarder(t *testing.T, upstreamURL string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	copyBytes := func(target, source net.Conn) {
		_, _ = io.Copy(target, source) // Either side may close at any time.
		_ = target.Close()
	}
	go func() {
		for {
			inbound, err := listener.Accept()
			if err != nil {
				return
			}

			outbound, err := net.Dial("tcp", strings.TrimPrefix(upstreamURL, "https://"))
			if err != nil {
				_ = inbound.Close()
				continue
			}
			go copyBytes(inbound, outbound)
			go copyBytes(outbound, inbound)
		}
	}()
	return "https://" + listener.Addr().String()
}

func TestConformanceOfASwitchBehindAProxy(t *testing.T) {
	runWithClientsThatHave(t, featureSuccession, func(ctx context.Context, t *testing.T, program []string) {
		cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true})
		standby := startStandby(ctx, t, cluster, localcluster.Options{NodeCount: 1})
		proxyURL, successor := startForwarder(t, cluster.Nodes[0].Endpoint), standby.Nodes[0]
		var configurations [2]conformance.Configuration
		for index, name := range []string{"firewalled", "direct"} {
			configurations[index].Credentials = issueTerminalCredentials(ctx, t, cluster.AdminDirectory, name, "--grant", "read,write")
			require.NoError(t, os.WriteFile(filepath.Join(configurations[index].Credentials, "endpoints"), []byte(proxyURL), 0o600))
			d := startDriver(ctx, t, program, configurations[index])
			d.putValue("key", nil)
			d.stopProcess()
		}
		switchToStandby(ctx, t, cluster, standby)

		// A client that reaches the successor follows it, although the proxy still leads to the old cluster.
		direct := startDriver(ctx, t, program, configurations[1])
		direct.putValue("key", nil)
		require.Equal(t, []string{successor.Endpoint}, direct.getEndpoints())

		require.NoError(t, successor.Pause())
		configurations[0].TimeoutSeconds = 1
		firewalled := startDriver(ctx, t, program, configurations[0])
		waitUntil(ctx, t, "the client has followed the statement", func() bool {
			firewalled.tryCommand(conformance.Command{Operation: conformance.Get, Key: "key"})
			return strings.Contains(strings.Join(firewalled.getEndpoints(), " "), successor.Endpoint)
		})
		firewalled.stopProcess()
		restarted := startDriver(ctx, t, program, configurations[0])
		require.ElementsMatch(t, []string{proxyURL, successor.Endpoint}, restarted.getEndpoints(), "the endpoints before the successor has answered")
		require.NoError(t, successor.Resume())
	})
}
