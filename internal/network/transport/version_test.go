package transport

import (
	"cmp"
	"errors"
	"maps"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/linkmeter"
	"hubbard.example/ledgerkv/ledger"
)

// memoryMinVersion is a minimum cluster version whose raise can be made to fail. Its zero value is at ledger.MinServedClusterVersion.
type memoryMinVersion struct {
	version      atomic.Uint32
	failsToRaise atomic.Bool
}

func (m *memoryMinVersion) GetMinClusterVersion() ledger.ClusterVersion {
	return cmp.Or(ledger.ClusterVersion(m.version.Load()), ledger.MinServedClusterVersion)
}

func (m *memoryMinVersion) RaiseMinClusterVersion(version ledger.ClusterVersion) error {
	if version <= m.GetMinClusterVersion() {
		return nil
	}
	if m.failsToRaise.Load() {
		return errors.New("disk is full")
	}
	m.version.Store(uint32(version))
	return nil
}

func TestPeerBuildIsUnknownWhileTheStreamsReachDifferentProcesses(t *testing.T) {
	firstOptions, secondOptions := newPairOptions(t)
	first, _ := startPair(t, firstOptions, secondOptions)
	control := &first.getPeer(2).links[linkmeter.Control].stream
	original := control.Swap(&outboundStream{upgradedConnection: upgradedConnection{peerInstanceID: "restarted"}, ctx: t.Context()})
	build := first.GetPeerBuild(2)
	control.Store(original)
	require.Zero(t, build)
	require.Equal(t, cluster.OwnBuild, first.GetPeerBuild(2))
}

func TestMinimumVersionReachesAPeerBeforeTheNextDataMessage(t *testing.T) {
	firstOptions, secondOptions := newPairOptions(t)
	first, second := startPair(t, firstOptions, secondOptions)
	require.Equal(t, cluster.OwnBuild, first.GetPeerBuild(2))
	require.Zero(t, first.GetPeerBuild(3))

	secondMin := secondOptions.MinVersion.(*memoryMinVersion)
	secondMin.failsToRaise.Store(true)
	require.NoError(t, firstOptions.MinVersion.RaiseMinClusterVersion(ledger.MaxClusterVersion))
	require.True(t, first.Send(2, cluster.DataStream, []byte("record")))
	isDelivered := false
	waitUntil(t, "the peer has refused a new stream", func() bool {
		select {
		case <-second.messages:
			isDelivered = true
		default:
		}
		return isDelivered || strings.Contains(first.getLog(), "disk is full")
	})
	require.False(t, isDelivered, "a stream from before the raise carried a message")

	secondMin.failsToRaise.Store(false)
	waitUntil(t, "a new stream accepts a message", func() bool { return first.IsConnected(2) && first.Send(2, cluster.DataStream, []byte("record")) })
	require.Equal(t, "record", string(second.receiveMessage(t)))
	require.Equal(t, ledger.MaxClusterVersion, secondMin.GetMinClusterVersion())
	require.Zero(t, second.disconnectCount.Load(), "the end of a control stream starts an election")
}

func TestVersionRangesMustOverlap(t *testing.T) {
	options, _ := newPairOptions(t)
	node := startNode(t, options)
	negotiateRange := func(minimum, maximum string) error {
		return node.negotiateVersion(2, http.Header{minClusterVersionHeader: {minimum}, maxClusterVersionHeader: {maximum}})
	}
	require.NoError(t, negotiateRange("1", "2"))
	require.NoError(t, negotiateRange("1", "200"))
	require.ErrorContains(t, negotiateRange("200", "200"), "node 1 supports cluster version")
	for _, maximum := range []string{"", "0", "1", "-2", "258", "two"} {
		require.ErrorContains(t, negotiateRange("", maximum), "node 2 runs ledgerkv 0.1.0")
	}
	require.Equal(t, ledger.ClusterVersion2, options.MinVersion.GetMinClusterVersion())

	require.NoError(t, negotiateRange("3", "200"))
	require.ErrorContains(t, negotiateRange("2", "2"), "node 2 supports cluster version 2 at most")
}

// Each header has the version fields that its release sends in requests and in responses.
func TestPeersThatCannotUpgradeInPlaceAreRefusedInBothDirections(t *testing.T) {
	newHeader := func(release, minVersion string) http.Header {
		return http.Header{releaseHeader: {release}, minClusterVersionHeader: {minVersion}, maxClusterVersionHeader: {"2"}}
	}
	for expected, header := range map[string]http.Header{
		"node 2 runs ledgerkv 0.1.0,":            {},
		"node 2 runs ledgerkv 0.2.0-dev,":        newHeader("0.2.0-dev", "2"),
		"nodes 2 and 1 are at cluster version 1": newHeader("0.2.0", "1"),
	} {
		options, peerOptions := newPairOptions(t)
		options.MinVersion.(*memoryMinVersion).version.Store(uint32(ledger.ClusterVersion1))
		peerHeader := header.Clone()
		peerHeader.Set(instanceHeader, "peer")
		server := &http.Server{ReadHeaderTimeout: serverTimeout, Handler: http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			maps.Copy(writer.Header(), peerHeader)
			writer.WriteHeader(http.StatusSwitchingProtocols)
		})}
		go func() { _ = server.Serve(peerOptions.Listener) }()
		t.Cleanup(func() { require.NoError(t, server.Close()) })
		node := startNode(t, options)
		waitUntil(t, "the node logs its refusal of the response", func() bool { return strings.Contains(node.getLog(), expected) })

		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+options.Listener.Addr().String()+getStreamPath(linkmeter.Data), nil)
		require.NoError(t, err)
		request.Header = http.Header{protocolHeader: {protocolVersion}, ledgerHeader: {testLedgerID}, senderHeader: {"2"}, receiverHeader: {"1"}}
		maps.Copy(request.Header, peerHeader)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		refusal := checkResponseIdentity(response)
		require.NoError(t, response.Body.Close())
		require.ErrorContains(t, refusal, expected)
		require.ErrorContains(t, refusal, "ledgerkv upgrade migrate")
		require.False(t, node.IsConnected(2))
		require.Equal(t, ledger.ClusterVersion1, options.MinVersion.GetMinClusterVersion(), "the refusal changed the data directory")
	}
}

func TestEmptyDiskOfALedgerThatBeganAtVersion1LearnsTheMinimumFromAPeer(t *testing.T) {
	firstOptions, secondOptions := newPairOptions(t)
	// The peer's certificate is from another CA in ca.crt, as during a replacement of the CA.
	first, second := newAuthority(t), newAuthority(t)
	firstOptions.Identity, secondOptions.Identity = newIdentity(t, first, testLedgerID, 1, second), newIdentity(t, second, testLedgerID, 2, first)
	firstOptions.MinVersion.(*memoryMinVersion).version.Store(uint32(ledger.ClusterVersion1))
	startPair(t, firstOptions, secondOptions)
	require.Equal(t, ledger.ClusterVersion2, firstOptions.MinVersion.GetMinClusterVersion())
}

func FuzzParseBuildHeaders(f *testing.F) {
	f.Add("0.2.0", "2")
	f.Add("\x1b[2J", "3")
	f.Fuzz(func(t *testing.T, release, version string) {
		build := parseBuildHeaders(http.Header{releaseHeader: {release}, maxClusterVersionHeader: {version}})
		require.Positive(t, build.MaxClusterVersion)
		require.Regexp(t, `^[!-~]{0,64}$`, build.Release)
	})
}
