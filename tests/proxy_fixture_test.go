//go:build process

package tests

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/base/child"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

var proxyFileNames = map[string]string{"nginx": "nginx.conf", "haproxy": "haproxy.cfg"}

// defaultNginxConfiguration sets only what nginx needs to reach the nodes.
const defaultNginxConfiguration = `pid /run/nginx.pid;
events {}
http {
    access_log off;
    upstream localhost { server db1:7401; server db2:7401; server db3:7401; }
    server {
        listen 0.0.0.0:443 ssl;
        ssl_certificate /etc/ledgerkv/proxy.pem;
        ssl_certificate_key /etc/ledgerkv/proxy.pem;
        location / { proxy_pass https://localhost; }
    }
}`

func (c *securedCluster) readNodeFile(name string) []byte {
	content, err := os.ReadFile(filepath.Join(config.GetNodeDirectory(c.GetConfigDirectory(), 1), name))
	require.NoError(c.t, err)
	return content
}

// startProxy runs program in front of three endpoints, changing only the addresses and paths of
// configuration. It returns the URLs that stand for ports 443 and 8443.
func (c *securedCluster) startProxy(program, configuration string, endpoints []string) (requestURL, connectionURL string) {
	t, directory := c.t, c.t.TempDir()
	if _, err := exec.LookPath(program); err != nil {
		t.Skipf("%s is not installed; .ci/run installs it", program)
	}
	addresses, release, err := localcluster.ReserveAddresses(2)
	require.NoError(t, err)
	t.Cleanup(release)
	temporaryPaths := "http {"
	for _, name := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		temporaryPaths += fmt.Sprintf("%s_temp_path %s;", name, filepath.Join(directory, name))
	}
	replacements := []string{
		"0.0.0.0:443", addresses[0], "0.0.0.0:8443", addresses[1], "ledger.example", "localhost",
		"/etc/ledgerkv", directory, "/run/", directory + "/", "http {", temporaryPaths,
	}
	for index, endpoint := range endpoints {
		replacements = append(replacements, fmt.Sprintf("db%d:7401", index+1), strings.TrimPrefix(endpoint, "https://"))
	}
	for name, content := range map[string][]byte{
		"proxy.conf": []byte(strings.NewReplacer(replacements...).Replace(configuration)),
		"proxy.pem":  append(c.readNodeFile("node.crt"), c.readNodeFile("node.key")...),
		"ca.crt":     c.readNodeFile("ca.crt"),
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
	path := filepath.Join(directory, "proxy.conf")
	command := exec.Command(program, map[string][]string{
		// The workers must reach directory. nginx ignores the user unless it runs as root.
		"nginx":   {"-e", "stderr", "-g", "daemon off; user root; error_log stderr;", "-c", path},
		"haproxy": {"-db", "-f", path},
	}[program]...)
	var output strings.Builder
	command.Stdout, command.Stderr = &output, &output
	running, markExited := context.WithCancel(context.Background())
	require.NoError(t, child.Start(command, markExited))
	t.Cleanup(func() {
		_ = command.Process.Signal(syscall.SIGTERM) // It may have exited.
		if <-running.Done(); t.Failed() {
			t.Logf("output of %s:\n%.4000s", program, output.String())
		}
	})
	waitUntil(c.ctx, t, program+" listens", func() bool {
		require.NoError(t, running.Err(), "%s exited", program)
		connection, err := net.Dial("tcp", addresses[0])
		return err == nil && connection.Close() == nil
	})
	return "https://" + addresses[0], "https://" + addresses[1]
}

// getOptionsFor returns the first admin's options with endpoint as the only one.
func (c *securedCluster) getOptionsFor(endpoint string) client.Options {
	options := c.GetClientOptions()
	options.Endpoints, options.Timeout = []string{endpoint}, testTimeout
	return options
}

// startLossyRelays returns an endpoint for each node. After dropsResponse is set, the next write
// executes and its connection then closes, as if the node had crashed before its response.
func (c *securedCluster) startLossyRelays(dropsResponse *atomic.Bool) (endpoints []string) {
	certificate, err := tls.X509KeyPair(c.readNodeFile("node.crt"), c.readNodeFile("node.key"))
	require.NoError(c.t, err)
	for _, node := range c.Nodes {
		target, err := url.Parse(node.Endpoint)
		require.NoError(c.t, err)
		relay := httputil.NewSingleHostReverseProxy(target)
		relay.Transport = &http.Transport{TLSClientConfig: c.GetClientOptions().TLSConfig, DisableKeepAlives: true}
		relay.ModifyResponse = func(response *http.Response) error {
			if response.Request.Method != http.MethodGet && dropsResponse.Swap(false) {
				_, _ = io.Copy(io.Discard, response.Body)
				return io.ErrUnexpectedEOF
			}
			return nil
		}
		relay.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
		server := httptest.NewUnstartedServer(relay)
		server.TLS, server.Config.ErrorLog = &tls.Config{Certificates: []tls.Certificate{certificate}}, log.New(io.Discard, "", 0)
		server.StartTLS()
		c.t.Cleanup(server.Close)
		endpoints = append(endpoints, server.URL)
	}
	return endpoints
}
