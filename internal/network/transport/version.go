package transport

import (
	"net/http"
	"regexp"
	"strconv"

	"hubbard.example/ledgerkv/internal/base/buildinfo"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// Requests and responses describe their sender's build in these headers, which
// release 0.1.0 neither sends nor reads.
const (
	releaseHeader           = "Ledger-Release"
	maxClusterVersionHeader = "Ledger-Max-Cluster-Version"

	maxReleaseBytes = 64
)

var releasePattern = regexp.MustCompile(`^[0-9A-Za-z.+-]+$`)

func setBuildHeaders(header http.Header) {
	header.Set(releaseHeader, buildinfo.Version)
	header.Set(maxClusterVersionHeader, strconv.Itoa(int(ledger.MaxClusterVersion)))
}

// parseBuildHeaders assumes the lowest cluster version unless header states a valid one.
func parseBuildHeaders(header http.Header) cluster.Build {
	version, err := strconv.ParseUint(header.Get(maxClusterVersionHeader), 10, 8)
	if err != nil || version == 0 {
		return cluster.FirstBuild
	}
	build := cluster.Build{MaxClusterVersion: ledger.ClusterVersion(version)}
	if release := header.Get(releaseHeader); len(release) <= maxReleaseBytes && releasePattern.MatchString(release) {
		build.Release = release
	}
	return build
}

// GetPeerBuild returns the build of the process that receives the data stream
// to peer, or the zero Build if there is no such stream.
func (t *Transport) GetPeerBuild(peer ledger.NodeID) cluster.Build {
	if state := t.getPeer(peer); state != nil {
		if stream := state.links[cluster.DataStream].stream.Load(); stream != nil && stream.isOpen() {
			return stream.peerBuild
		}
	}
	return cluster.Build{}
}
