package catchup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/ledger"
)

const (
	holdingPath     = "/catchup/v1/holding"
	maxHoldingBytes = 1 << 20
	// maxReadAgeParameter is optional, because release 0.3.0 does not send it.
	maxReadAgeParameter = "max_read_age_ms"
	// holdingStallRatio extends Client.StallTimeout for a peer that reads chunks before it answers.
	holdingStallRatio = 6
)

// errPeerUnavailable reports a peer that is running, but cannot serve a call.
var errPeerUnavailable = errors.New("it is unavailable")

// Holder is a member that says which chunks it has.
type Holder interface {
	// OpenHolding streams a chunkstore.Holding as JSON.
	OpenHolding(ctx context.Context, query HoldingQuery) (io.ReadCloser, error)
}

// HoldingQuery is one step of a verification. The zero value verifies nothing.
type HoldingQuery struct {
	Versions chunkstore.VersionRange
	// MaxReadAge, unless 0, lets the holder omit an unchanged file that it has read within that time.
	MaxReadAge time.Duration
}

// LocalHolder is the Holder of an open ledger.
type LocalHolder struct {
	Chunks *chunkstore.Store
	// ReportDamage, unless nil, receives each damaged chunk.
	ReportDamage func(error)
}

// OpenHolding implements Holder.
func (h LocalHolder) OpenHolding(_ context.Context, query HoldingQuery) (io.ReadCloser, error) {
	holding, err := h.Chunks.VerifyHolding(query.Versions, query.MaxReadAge, func(damage error) {
		if h.ReportDamage != nil {
			h.ReportDamage(damage)
		}
	})
	if err != nil {
		return nil, err
	}
	encoding, err := json.Marshal(holding)
	return newMemoryStream(encoding), err
}

// OpenHolding implements Holder.
func (s *Source) OpenHolding(ctx context.Context, query HoldingQuery) (io.ReadCloser, error) {
	return LocalHolder{s.chunks, s.ReportDamage}.OpenHolding(ctx, query)
}

// OpenHolding implements Holder.
func (c Client) OpenHolding(ctx context.Context, query HoldingQuery) (io.ReadCloser, error) {
	if query.Versions.Last != 0 {
		c.StallTimeout *= holdingStallRatio
	}
	// Release 0.3.0 requires read_bytes, and reads every file if that is 0.
	return c.openStream(ctx, fmt.Sprintf("%s?first=%d&last=%d&read_bytes=0&%s=%d", holdingPath, query.Versions.First, query.Versions.Last, maxReadAgeParameter, query.MaxReadAge.Milliseconds()))
}

// queryHolding takes a Holder or a Peer.
func queryHolding(ctx context.Context, member any, query HoldingQuery) (holding chunkstore.Holding, _ error) {
	holder, isHolder := member.(Holder)
	if !isHolder {
		return holding, errors.ErrUnsupported
	}
	stream, err := holder.OpenHolding(ctx, query)
	if err != nil {
		return holding, err
	}
	defer stream.Close()
	encoding, err := io.ReadAll(io.LimitReader(stream, maxHoldingBytes))
	if err == nil {
		err = json.Unmarshal(encoding, &holding)
	}
	if err == nil && (holding.FirstVersion == 0 || holding.LastExaminedVersion < query.Versions.First) {
		err = fmt.Errorf("holding has first_version=%d and last_examined_version=%d, expected at least 1 and %d", holding.FirstVersion, holding.LastExaminedVersion, query.Versions.First)
	}
	return holding, err
}

// HasVerifiedChunk reports whether one of peers has read and authenticated its own file of the sealed chunk name for this call.
func HasVerifiedChunk(ctx context.Context, peers []Peer, name ledger.ChunkName) bool {
	versions := chunkstore.VersionRange{First: name.FirstVersion, Last: name.LastVersion}
	return slices.ContainsFunc(peers, func(peer Peer) bool {
		holding, err := queryHolding(ctx, peer, HoldingQuery{Versions: versions})
		return err == nil && slices.Contains(holding.Verified, versions)
	})
}
