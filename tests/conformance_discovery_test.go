//go:build process

package tests

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/network/pki"
	"hubbard.example/ledgerkv/internal/testkit/conformance"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

func TestConformanceWhenEveryNodeIsReplaced(t *testing.T) {
	runWithClientsThatHave(t, featureDiscovery, func(ctx context.Context, t *testing.T, program []string) {
		c := startChangingCluster(t, localcluster.Options{NodeCount: 5, UseTLS: true})
		busyConfiguration := conformance.Configuration{Credentials: issueTerminalCredentials(ctx, t, c.AdminDirectory, "busy", "--grant", "read,write")}
		idleConfiguration := conformance.Configuration{
			Credentials: issueTerminalCredentials(ctx, t, c.AdminDirectory, "idle", "--certificate", "--grant", "read,write"), DiscoveryIntervalSeconds: 0.1,
		}
		busy, idle := startDriver(ctx, t, program, busyConfiguration), startDriver(ctx, t, program, idleConfiguration)
		entries, sendScans := newScanEntries("scan/", 500), startScanSender(t, busy)
		var results []conformance.Message
		for next := range slices.Chunk(entries, 100) {
			replaced := c.Nodes[0]
			added := c.addNode(replaced.ID)
			expectedCount := len(results) + len(next)
			results = append(results, sendScans(next[:50]...)...)
			waitUntil(ctx, t, "the idle client has the new node", func() bool { return slices.Contains(idle.getEndpoints(), added.Endpoint) })
			c.requireRemoved(replaced)
			for results = append(results, sendScans(next[50:]...)...); len(results) < expectedCount; {
				results = append(results, busy.readMessage())
			}
			c.requireVoters()
		}
		requireScansInLedger(ctx, t, c.Cluster, "scan/", len(entries), results)
		for _, d := range []*driverProcess{busy, idle} {
			waitUntil(ctx, t, "the client has only the new nodes", func() bool {
				d.putValue("key", nil)
				return slices.Equal(slices.Sorted(slices.Values(c.GetEndpoints())), d.getEndpoints())
			})
			d.stopProcess()
		}
		for _, configuration := range []conformance.Configuration{busyConfiguration, idleConfiguration} {
			startDriver(ctx, t, program, configuration).putValue("key", []byte("restarted"))
		}
		if os.Getenv(driverVariable) == "" {
			for _, directory := range []string{busyConfiguration.Credentials, idleConfiguration.Credentials} {
				saved, err := os.ReadFile(filepath.Join(directory, "discovered.json"))
				require.NoError(t, err)
				require.Contains(t, string(saved), `"removed_ids":[5,4,3,2,1]`)
			}
			require.Equal(t, "restarted", runCommand(ctx, t, "get", "key", "--credentials", busyConfiguration.Credentials))
		}
	})
}

// startScanSender returns a function that sends entries of newScanEntries, through an outbox if the client has one.
// That function returns the results that have arrived meanwhile, and d.readMessage returns the others.
func startScanSender(t *testing.T, d *driverProcess) func(...conformance.Entry) []conformance.Message {
	if hasOutbox(t) {
		d.openOutbox(t.TempDir())
		require.Empty(t, d.runCommand(conformance.Command{Operation: conformance.StartSender}))
		return d.appendEntries
	}
	var sequence uint64
	return func(entries ...conformance.Entry) (results []conformance.Message) {
		for _, entry := range entries {
			messages, completion := d.tryCommand(newCommit(entry))
			sequence++
			result := conformance.Message{Sequence: sequence, Reference: entry.Reference, Code: completion.Code, Outcome: completion.Outcome}
			if len(messages) > 0 {
				result.TransactionID = messages[0].TransactionID
			}
			results = append(results, result)
		}
		return results
	}
}

const mockLedgerID = "0123456789abcdef0123456789abcdef"

// mockMember commits every write, under a self-signed certificate of its own.
type mockMember struct {
	*httptest.Server
	advertisement                atomic.Pointer[cluster.Advertisement]
	isUnavailable                atomic.Bool
	handshakeCount, requestCount atomic.Int64
}

func startMockMember(t *testing.T, certifiedLedgerID string) *mockMember {
	return startMockMemberWithID(t, certifiedLedgerID, 1)
}

func startMockMemberWithID(t *testing.T, certifiedLedgerID string, nodeID ledger.NodeID) *mockMember {
	m := &mockMember{}
	m.Server = httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		m.requestCount.Add(1)
		if advertisement := m.advertisement.Load(); advertisement != nil && advertisement.Tag != request.Header.Get(cluster.AdvertisementHeader) {
			writer.Header().Set(cluster.AdvertisementHeader, advertisement.FormatHeader())
		}
		if m.isUnavailable.Load() {
			writer.WriteHeader(http.StatusServiceUnavailable)
		} else {
			fmt.Fprint(writer, mockCommitBody)
		}
	}))
	t.Cleanup(m.Close)
	if certifiedLedgerID == "" {
		m.Start()
		return m
	}
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: m.Listener.Addr().String()}, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(time.Hour),
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, URIs: []*url.URL{pki.GetNodeURI(certifiedLedgerID, nodeID)},
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	require.NoError(t, err)
	m.Config.ErrorLog = log.New(io.Discard, "", 0)
	m.TLS = &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: privateKey}},
		GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			m.handshakeCount.Add(1)
			return nil, nil
		},
	}
	m.StartTLS()
	return m
}

func (m *mockMember) advertiseMembers(revision uint64, members ...*mockMember) {
	var addresses []string
	for _, member := range members {
		addresses = append(addresses, member.Listener.Addr().String())
	}
	m.advertisement.Store(new(cluster.NewAdvertisement(revision, addresses)))
}

// writeMockCredentials has seed as its only endpoint.
func writeMockCredentials(t *testing.T, seed *mockMember, trusted ...*mockMember) conformance.Configuration {
	directory := t.TempDir()
	files := map[string]string{client.EndpointsFileName: "\ufeff" + seed.URL + "\r\n", client.LedgerIDFileName: mockLedgerID, client.TokenFileName: strings.Repeat("t", 32)}
	for _, member := range trusted {
		files[client.AuthorityFileName] += string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: member.Certificate().Raw}))
	}
	for name, content := range files {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	return conformance.Configuration{Credentials: directory, PreferredEndpoint: seed.URL}
}

func TestConformanceOfDiscoveryWithUntrustedAddresses(t *testing.T) {
	runWithClientsThatHave(t, featureDiscovery, func(ctx context.Context, t *testing.T, program []string) {
		seed, otherLedger, otherAuthority := startMockMember(t, mockLedgerID), startMockMember(t, strings.Repeat("f", 32)), startMockMember(t, mockLedgerID)
		seed.advertiseMembers(1, seed, otherLedger, otherAuthority)
		seed.isUnavailable.Store(true)
		d := startDriver(ctx, t, program, writeMockCredentials(t, seed, seed, otherLedger))
		d.sendCommand(newCommit(newPutEntry("key", nil)))
		waitUntil(ctx, t, "the client has tried both addresses twice", func() bool {
			require.Zero(t, otherLedger.requestCount.Load()+otherAuthority.requestCount.Load())
			return min(otherLedger.handshakeCount.Load(), otherAuthority.handshakeCount.Load()) >= 2
		})
		seed.isUnavailable.Store(false)
		require.Equal(t, "2.2", d.readMessage().TransactionID)

		plainSeed := startMockMember(t, "")
		plainSeed.advertiseMembers(1, plainSeed, startMockMember(t, ""))
		d = startDriver(ctx, t, program, writeMockCredentials(t, plainSeed))
		d.putValue("key", nil)
		require.Equal(t, []string{plainSeed.URL}, d.getEndpoints(), "without TLS, a client with a token discovers nothing")
	})
}

func TestConformanceOfDiscoveryWithARemovedNode(t *testing.T) {
	runWithClientsThatHave(t, featureDiscovery, func(ctx context.Context, t *testing.T, program []string) {
		removed, member := startMockMemberWithID(t, mockLedgerID, 1), startMockMemberWithID(t, mockLedgerID, 12)
		configuration := writeMockCredentials(t, removed, removed, member)
		advertisement := cluster.NewAdvertisement(5, []string{member.Listener.Addr().String()})
		advertisement.RemovedIDs = []ledger.NodeID{2, 1}
		removed.advertiseMembers(1, removed)
		for restartCount := range 2 {
			d := startDriver(ctx, t, program, configuration)
			d.putValue("key", nil)
			removed.advertisement.Store(&advertisement)
			d.putValue("key", nil)
			// While the only member fails, the client returns to its configured endpoint.
			member.isUnavailable.Store(true)
			handshakeCount := removed.handshakeCount.Load()
			d.sendCommand(newCommit(newPutEntry("key", nil)))
			waitUntil(ctx, t, "the client has dialled the removed node twice", func() bool {
				require.Equal(t, int64(3), removed.requestCount.Load(), "one probe and two writes; restartCount=%d", restartCount)
				return removed.handshakeCount.Load() >= handshakeCount+2
			})
			member.isUnavailable.Store(false)
			require.Equal(t, "2.2", d.readMessage().TransactionID)
			d.stopProcess()
		}
	})
}

func TestConformanceOfDiscoveryAfterAnAddressChange(t *testing.T) {
	runWithClientsThatHave(t, featureDiscovery, func(ctx context.Context, t *testing.T, program []string) {
		member, former := startMockMember(t, mockLedgerID), startMockMember(t, mockLedgerID)
		former.isUnavailable.Store(true)
		member.advertiseMembers(1, member, former)
		configuration := writeMockCredentials(t, member, member, former)
		d := startDriver(ctx, t, program, configuration)
		d.putValue("key", nil)
		require.Len(t, d.getEndpoints(), 2)
		member.advertiseMembers(1, member)
		d.putValue("key", nil)
		d.stopProcess()
		require.Equal(t, []string{member.URL}, startDriver(ctx, t, program, configuration).getEndpoints())
	})
}

func TestCommandsSendNoTokenToASavedAddressWithoutAMemberCertificate(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	seed, otherLedger, removed := startMockMember(t, mockLedgerID), startMockMember(t, strings.Repeat("f", 32)), startMockMemberWithID(t, mockLedgerID, 2)
	directory := writeMockCredentials(t, seed, otherLedger, removed).Credentials
	saved := fmt.Sprintf(`{"format_version":1,"endpoints":[%q],"ledger_id":%q,"revision":5,"addresses":["%s","%s"],"removed_ids":[2]}`,
		seed.URL, mockLedgerID, otherLedger.Listener.Addr(), removed.Listener.Addr())
	require.NoError(t, os.WriteFile(filepath.Join(directory, "discovered.json"), []byte(saved), 0o600))
	require.Regexp(t, "(?s)names no node of ledger.*was removed", runWithInput(ctx, t, 1, nil, "status", "--credentials", directory, "--timeout", "1m"))
	runFailingCommand(ctx, t, 1, "backup", t.TempDir(), "--credentials", directory, "--timeout", "1s")
	require.Zero(t, otherLedger.requestCount.Load()+removed.requestCount.Load())
}

func TestConformanceOfDiscoveryWithOutdatedLists(t *testing.T) {
	runWithClientsThatHave(t, featureDiscovery, func(ctx context.Context, t *testing.T, program []string) {
		seed, second, third := startMockMember(t, mockLedgerID), startMockMember(t, mockLedgerID), startMockMember(t, mockLedgerID)
		configuration := writeMockCredentials(t, seed, seed, second, third)
		d := startDriver(ctx, t, program, configuration)
		seed.advertiseMembers(1, seed)
		d.putValue("key", nil)
		seed.advertiseMembers(5, second)
		second.advertiseMembers(4, seed, second)
		for range 2 {
			d.putValue("key", nil)
			require.Equal(t, []string{second.URL}, d.getEndpoints())
		}
		d.stopProcess()

		// While the terminal is off, the last member that it knows leaves, and the configured address comes to lead to the cluster.
		second.isUnavailable.Store(true)
		seed.advertiseMembers(9, third)
		d = startDriver(ctx, t, program, configuration)
		require.Equal(t, []string{second.URL}, d.getEndpoints())
		d.putValue("key", nil)
		require.ElementsMatch(t, []string{seed.URL, third.URL}, d.getEndpoints())
		d.stopProcess()

		configuration.Endpoints, configuration.PreferredEndpoint = []string{second.URL}, ""
		require.Equal(t, configuration.Endpoints, startDriver(ctx, t, program, configuration).getEndpoints(), "new endpoints override the saved members")
	})
}
