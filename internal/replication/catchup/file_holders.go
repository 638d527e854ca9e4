package catchup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/ledger"
)

// AbsencePath is the route of NewAbsenceHandler.
const AbsencePath = "/catchup/v1/absence"

// FileSources are the members from which a node without an archive copies the chunks that no peer can authenticate.
type FileSources struct {
	Peers []Peer
	// IsReplaced reports whether the end of this node's copy may remove member id. If it is nil, that holds for every peer.
	IsReplaced func(id ledger.NodeID) bool
}

func (s FileSources) isReplaced(peer Peer) bool {
	client, _ := peer.(Client)
	return s.IsReplaced == nil || s.IsReplaced(client.PeerID)
}

// fileHolders is what the members have of the sealed chunk with one version.
type fileHolders struct {
	// peers have the best files. If there are none, no member has a file with a version in missing.
	peers     []Peer
	isDamaged bool
	missing   chunkstore.VersionRange
}

// findFileHolders is the only rule by which a copy skips a chunk, or accepts a damaged one. It prefers authenticated files
// to well-formed ones, and those to damaged ones. While a member may have a better file, the result is ErrNoSource.
// A file that a closed replica may have ranks like an unreadable one: it prevents a gap and the copy of a damaged file,
// but not the copy of an undamaged one. Two nodes that have both copied the start of a chunk would otherwise wait for each other.
//
// The end of a copy can remove the member that this node replaces, so that member must answer from an
// open replica, and among damaged files only its own is accepted. No record that it has is then lost.
func (s FileSources) findFileHolders(ctx context.Context, version ledger.Version) (fileHolders, error) {
	var verified, wellFormed, damaged []Peer
	var detached []chunkstore.VersionRange
	var absenceCount int
	var hasMissingFile, hasUnreadableFile bool
	var closedHolderErr error
	missing := chunkstore.VersionRange{Last: math.MaxUint64}
	addAbsence := func(first, last ledger.Version) {
		missing = chunkstore.VersionRange{First: max(missing.First, first), Last: min(missing.Last, last)}
		absenceCount++
	}
	for _, peer := range s.Peers {
		holding, queryErr := queryHolding(ctx, peer, HoldingQuery{Versions: chunkstore.VersionRange{First: version, Last: version}})
		if client, isClient := peer.(Client); isClient && errors.Is(queryErr, errPeerUnavailable) && !s.isReplaced(peer) {
			if absent, err := client.queryAbsence(ctx, version); err == nil {
				addAbsence(absent.First, absent.Last)
			} else {
				closedHolderErr = fmt.Errorf("%w: %s has no open replica, and may have version %d: %s", ErrNoSource, client, version, err.Error())
			}
			continue
		}
		detached = slices.Concat(detached, holding.Detached, holding.PossiblyDetached)
		switch {
		case queryErr != nil:
			return fileHolders{}, fmt.Errorf("%w: a peer may have version %d: %s", ErrNoSource, version, queryErr.Error())
		case holding.FirstVersion > version && holding.IsDeferred:
			addAbsence(0, holding.FirstVersion-1)
		case holding.LastVersion < version && !s.isReplaced(peer):
			addAbsence(holding.LastVersion+1, math.MaxUint64)
		case holding.ChunkEndVersion < version: // The peer has pruned version, or has not sealed it.
		case holding.MissingStartVersion != 0 && holding.MissingStartVersion <= version:
			addAbsence(holding.MissingStartVersion, holding.ChunkEndVersion)
			hasMissingFile = true
		case len(holding.Verified) > 0:
			verified = append(verified, peer)
		case len(holding.WellFormed) > 0:
			wellFormed = append(wellFormed, peer)
		case len(holding.Unreadable) > 0:
			hasUnreadableFile = true
		default:
			damaged = append(damaged, peer)
		}
	}

	isDetached := slices.ContainsFunc(detached, func(held chunkstore.VersionRange) bool {
		return held.First <= missing.Last && missing.First <= held.Last
	})
	replaced := slices.DeleteFunc(slices.Clone(damaged), func(peer Peer) bool { return !s.isReplaced(peer) })
	switch {
	case len(verified) > 0:
		return fileHolders{peers: verified}, nil
	case len(wellFormed) > 0:
		return fileHolders{peers: wellFormed}, nil
	case closedHolderErr != nil:
		return fileHolders{}, closedHolderErr
	case hasUnreadableFile:
		return fileHolders{}, fmt.Errorf("%w: a peer cannot read its file with version %d, which may be intact", ErrNoSource, version)
	case absenceCount+len(damaged) < len(s.Peers) || isDetached || len(damaged) == 0 && !hasMissingFile:
		return fileHolders{}, fmt.Errorf("%w: version %d is pruned, unsealed or detached on a peer, or not yet copied on all", ErrNoSource, version)
	case len(replaced) > 1:
		return fileHolders{}, fmt.Errorf("%w: %d members that this node may replace have damaged files with version %d", ErrNoSource, len(replaced), version)
	case len(replaced) == 1:
		damaged = replaced
	}
	return fileHolders{peers: damaged, isDamaged: len(damaged) > 0, missing: missing}, nil
}

// NewAbsenceHandler lets a node without an open replica state which versions the ledger in directory lacks.
// Two nodes that copy a ledger with a lost chunk would otherwise wait for each other.
func NewAbsenceHandler(fileSystem vfs.FS, directory string, genesis *ledger.Genesis) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		parameters := query{Values: request.URL.Query()}
		version := ledger.Version(parameters.parseNumber("version"))
		if parameters.err != nil {
			http.Error(writer, parameters.err.Error(), http.StatusBadRequest)
		} else if absent, err := chunkstore.FindAbsentVersions(fileSystem, directory, genesis, version); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		} else {
			_ = json.NewEncoder(writer).Encode(absent) // The peer detects a truncated body.
		}
	})
}

func (c Client) queryAbsence(ctx context.Context, version ledger.Version) (absent chunkstore.VersionRange, _ error) {
	stream, err := c.openStream(ctx, fmt.Sprintf("%s?version=%d", AbsencePath, version))
	if err != nil {
		return absent, err
	}
	defer stream.Close()
	if err = json.NewDecoder(io.LimitReader(stream, maxHoldingBytes)).Decode(&absent); err == nil && (absent.First > version || absent.Last < version) {
		err = fmt.Errorf("the absent versions are %d to %d, expected a range with %d", absent.First, absent.Last, version)
	}
	return absent, err
}
