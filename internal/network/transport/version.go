package transport

import (
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"strconv"

	"hubbard.example/ledgerkv/internal/base/buildinfo"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/linkmeter"
	"hubbard.example/ledgerkv/ledger"
)

// Requests and responses state the range of cluster versions that their sender
// accepts in these headers.
//
// Invariant: before a node receives a message or a response body, its own minimum
// is durably at least the one that the sender had when it sent them. So data of a
// new cluster version never reaches an old binary, or a disk that one would open.
const (
	releaseHeader           = "Ledger-Release"
	timeEvidenceHeader      = "Ledger-Time-Evidence"
	maxClusterVersionHeader = "Ledger-Max-Cluster-Version"
	minClusterVersionHeader = "Ledger-Min-Cluster-Version"

	maxReleaseBytes = 64
)

// These releases are refused as peers, because they lack checks that the other members rely on.
const (
	// firstRelease sends none of the headers.
	firstRelease = "0.1.0"
	// version2Prerelease states the same range as release 0.2.0.
	version2Prerelease = "0.2.0-dev"

	upgradeAdvice = "upgrade every node to 0.2.0 and finalize first, or stop all nodes, run `ledgerkv upgrade migrate` on each and start them with this release"
)

var releasePattern = regexp.MustCompile(`^[0-9A-Za-z.+-]+$`)

var (
	errMinVersionRaised  = errors.New("the minimum cluster version was raised after its handshake")
	errNegotiationFailed = errors.New("cluster version negotiation failed")
)

func (t *Transport) setVersionHeaders(header http.Header) {
	header.Set(minClusterVersionHeader, strconv.Itoa(int(t.options.MinVersion.GetMinClusterVersion())))
	header.Set(releaseHeader, buildinfo.Version)
	header.Set(timeEvidenceHeader, "1")
	header.Set(maxClusterVersionHeader, strconv.Itoa(int(ledger.MaxClusterVersion)))
}

// parseVersionHeader returns the lowest cluster version unless the header name states a valid one.
func parseVersionHeader(header http.Header, name string) ledger.ClusterVersion {
	version, err := strconv.ParseUint(header.Get(name), 10, 8)
	if err != nil || version == 0 {
		return ledger.ClusterVersion1
	}
	return ledger.ClusterVersion(version)
}

// negotiateVersion checks the release in a peer's header and that its range overlaps that of this node, and adopts the peer's minimum.
func (t *Transport) negotiateVersion(peerID ledger.NodeID, header http.Header) error {
	const format = "node %d supports cluster version %d at most, and the cluster requires version %d: run that node with a newer ledgerkv"
	peer, peerMin, ownMin := parseBuildHeaders(header), parseVersionHeader(header, minClusterVersionHeader), t.options.MinVersion.GetMinClusterVersion()
	switch {
	case peer.Release == firstRelease || peer.Release == version2Prerelease:
		return fmt.Errorf("node %d runs ledgerkv %s, and node %d runs %s, which needs peers of 0.2.0 or newer: %s",
			peerID, peer.Release, t.options.NodeID, buildinfo.Version, upgradeAdvice)
	case max(ownMin, peerMin) < ledger.MinServedClusterVersion:
		// One of the two may have an empty disk, whose minimum is that of the genesis record.
		return fmt.Errorf("nodes %d and %d are at cluster version 1, which ledgerkv %s does not serve: unless other members have a higher version, %s",
			peerID, t.options.NodeID, buildinfo.Version, upgradeAdvice)
	case peer.MaxClusterVersion < ownMin:
		return fmt.Errorf(format, peerID, peer.MaxClusterVersion, ownMin)
	case ledger.MaxClusterVersion < peerMin:
		return fmt.Errorf(format, t.options.NodeID, ledger.MaxClusterVersion, peerMin)
	}
	return t.options.MinVersion.RaiseMinClusterVersion(peerMin)
}

// checkResponse returns an error unless both nodes accept each other's identity and cluster versions.
func (t *Transport) checkResponse(peerID ledger.NodeID, response *http.Response) error {
	if err := checkResponseIdentity(response); err != nil {
		return err
	}
	if err := t.negotiateVersion(peerID, response.Header); err != nil {
		return fmt.Errorf("%w: %w", errNegotiationFailed, err)
	}
	return nil
}

// isHandshakeOutdated reports whether stream must be replaced before it carries another message.
// A control stream carries no record and its end starts an election, so it stays if the peer's build is sufficient.
func (l *link) isHandshakeOutdated(stream *outboundStream) bool {
	ownMin := l.transport.options.MinVersion.GetMinClusterVersion()
	return stream.peerBuild.MaxClusterVersion < ownMin || l.channel == linkmeter.Data && stream.peerMinVersion < ownMin
}

func parseBuildHeaders(header http.Header) cluster.Build {
	build := cluster.Build{MaxClusterVersion: parseVersionHeader(header, maxClusterVersionHeader), LacksTimeEvidence: header.Get(timeEvidenceHeader) == ""}
	if build.MaxClusterVersion == ledger.ClusterVersion1 {
		build.Release = firstRelease
	} else if release := header.Get(releaseHeader); len(release) <= maxReleaseBytes && releasePattern.MatchString(release) {
		build.Release = release
	}
	return build
}

// GetPeerBuild returns the build of the process that receives the data stream to peer. It returns the zero Build if
// there is no such stream, or if the control stream reaches another process, which may run another release.
func (t *Transport) GetPeerBuild(peer ledger.NodeID) cluster.Build {
	state := t.getPeer(peer)
	if state == nil {
		return cluster.Build{}
	}
	data, control := state.links[linkmeter.Data].stream.Load(), state.links[linkmeter.Control].stream.Load()
	if data == nil || !data.isOpen() || control != nil && control.peerInstanceID != data.peerInstanceID && control.isOpen() {
		return cluster.Build{}
	}
	return data.peerBuild
}
