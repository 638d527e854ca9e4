// Package catchup copies committed state from peers into a data directory whose
// replica is closed, and replaces sealed chunks and snapshot files of an open one.
//
// Invariants:
//  1. The write-ahead log is never read or written: it holds promises.
//  2. The store advances to a flush point only after the ledger is durable
//     through that point's version and has that point's tree root. If that root
//     needs a lost chunk, the root of the peer's newest flush point takes its place.
//  3. A store that opens is never replaced by an older one.
//  4. A staged file is verified before use, so a crash at any step leaves a
//     directory that Run completes, from any peer.
//
// Source and Run read no clock, and with a deterministic store and no Confirmer they
// start no goroutine. Otherwise several files are copied and verified in parallel.
package catchup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/ledger"
)

// ErrNoSource reports that every peer failed or lacks the required state. The
// local files are consistent, and the caller retries later.
var ErrNoSource = errors.New("no peer can supply the missing data")

// ErrLaggingPeer accompanies ErrNoSource if a peer has answered with a store that is too old for this replica.
var ErrLaggingPeer = errors.New("a peer lags behind this node")

// Peer is another replica's committed state. The caller closes each stream.
type Peer interface {
	// GetInventory lists the snapshot files. It starts or renews the lease of
	// receiverID, which keeps them and all later ones from being removed.
	GetInventory(ctx context.Context, receiverID ledger.NodeID) (Inventory, error)
	// ReleaseLease ends the lease of receiverID, if there is one.
	ReleaseLease(ctx context.Context, receiverID ledger.NodeID) error
	// OpenSnapshotFile streams a file that was listed under the lease, from offset.
	OpenSnapshotFile(ctx context.Context, receiverID ledger.NodeID, name string, offset int64) (io.ReadCloser, error)
	// OpenFrames streams the frames of versions first through last.
	OpenFrames(ctx context.Context, first, last ledger.Version) (io.ReadCloser, error)
	ChunkSource
}

// peerError is a failure that another peer may not have. It does not unwrap:
// a peer's damage or full disk must not be taken for the receiver's own.
type peerError struct{ message string }

func (e *peerError) Error() string {
	return e.message
}

func newPeerError(format string, arguments ...any) error {
	return &peerError{message: fmt.Sprintf(format, arguments...)}
}

func isPeerError(err error) bool {
	var failure *peerError
	return errors.As(err, &failure)
}

// attributeInvalidData makes err a peerError if it rejects received ledger data.
func attributeInvalidData(err error, otherCauses ...error) error {
	for _, cause := range append(otherCauses, ledger.ErrCorrupt, ledger.ErrTruncated, ledger.ErrForeignLedger, ledger.ErrUnsupportedFormat) {
		if errors.Is(err, cause) {
			return newPeerError("received invalid data: %v", err)
		}
	}
	return err
}

// tryPeers calls attempt with each peer until one call ends without a peerError.
func tryPeers[P ChunkSource](ctx context.Context, peers []P, attempt func(P) error) error {
	var reasons []string
	for _, peer := range peers {
		err := attempt(peer)
		if !isPeerError(err) {
			return err
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		if named, isNamed := any(peer).(fmt.Stringer); isNamed {
			err = fmt.Errorf("%s: %w", named, err)
		}
		reasons = append(reasons, err.Error())
	}
	return fmt.Errorf("%w (%d tried): %s", ErrNoSource, len(peers), strings.Join(reasons, "; "))
}

// peerStream throttles a peer's stream and marks its errors as the peer's.
type peerStream struct {
	io.ReadCloser
	throttle pacing.Throttle
}

func (s peerStream) Read(buffer []byte) (int, error) {
	count, err := s.ReadCloser.Read(buffer)
	if err != nil && err != io.EOF { // A wrapped io.EOF is a broken connection.
		return count, newPeerError("receive: %v", err)
	}
	if s.throttle != nil && count > 0 {
		if err := s.throttle(count); err != nil {
			return count, err
		}
	}
	return count, err
}
