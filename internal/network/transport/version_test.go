package transport

import (
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// memoryMinVersion is a minimum cluster version whose raise can be made to fail.
type memoryMinVersion struct{ isRaised, failsToRaise atomic.Bool }

func (m *memoryMinVersion) GetMinClusterVersion() ledger.ClusterVersion {
	if m.isRaised.Load() {
		return ledger.MaxClusterVersion
	}
	return ledger.ClusterVersion1
}

func (m *memoryMinVersion) RaiseMinClusterVersion(version ledger.ClusterVersion) error {
	if version <= m.GetMinClusterVersion() {
		return nil
	}
	if m.failsToRaise.Load() {
		return errors.New("disk is full")
	}
	m.isRaised.Store(true)
	return nil
}

func TestPeerBuildIsUnknownWhileTheStreamsReachDifferentProcesses(t *testing.T) {
	firstOptions, secondOptions := newPairOptions(t)
	first, _ := startPair(t, firstOptions, secondOptions)
	control := &first.getPeer(2).links[cluster.ControlStream].stream
	original := control.Swap(&outboundStream{peerInstanceID: "restarted", ctx: t.Context()})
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
	sendMessage := func() bool { return first.Send(2, cluster.DataStream, []byte("record")) }
	require.False(t, sendMessage(), "a stream from before the raise carried a message")
	waitUntil(t, "the peer has refused the new stream", func() bool { return strings.Contains(first.getLog(), "disk is full") })
	require.False(t, sendMessage())

	secondMin.failsToRaise.Store(false)
	waitUntil(t, "a new stream accepts the message", sendMessage)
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
	require.NoError(t, negotiateRange("", ""))
	require.NoError(t, negotiateRange("1", "200"))
	require.ErrorContains(t, negotiateRange("200", "200"), "node 1 supports cluster version")
	require.Equal(t, ledger.ClusterVersion1, options.MinVersion.GetMinClusterVersion())

	require.NoError(t, negotiateRange("2", "200"))
	for _, maximum := range []string{"", "0", "1", "-2", "258", "two"} {
		require.ErrorContains(t, negotiateRange("", maximum), "node 2 supports cluster version 1 at most")
	}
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
