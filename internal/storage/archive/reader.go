package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"hubbard.example/ledgerkv/ledger"
)

const (
	cachedSegmentCount     = 128
	cachedAttestationCount = 128
)

// Reader finds chunks by their attestations. It implements chunkstore.Archive, whose caller authenticates them.
type Reader struct {
	ctx         context.Context
	archive     *Archive
	getVerifier func() (*ledger.Verifier, error)
	// OnDamage, unless nil, receives each ErrDamaged with the last version of the chunk or gap.
	OnDamage func(ledger.Version, error)
	// lastDamagedVersion is the highest such version.
	lastDamagedVersion atomic.Uint64
	// MayUseAttestations, unless nil, can allow FindMajorityAttestation for a version.
	MayUseAttestations func(ledger.Version) bool

	attestations recentItems[*ledger.ChunkAttestation]
	encodings    recentItems[cachedEncoding]
	segments     recentItems[segment]
}

// NewReader returns a Reader whose calls fail once ctx ends.
func (a *Archive) NewReader(ctx context.Context, getVerifier func() (*ledger.Verifier, error)) *Reader {
	reader := &Reader{ctx: ctx, archive: a, getVerifier: getVerifier}
	reader.attestations.maxCount, reader.encodings.maxCount, reader.segments.maxCount = cachedAttestationCount, cachedAttestationCount, cachedSegmentCount
	return reader
}

// OpenChunk returns the chunk that holds version.
func (r *Reader) OpenChunk(version ledger.Version) (ledger.ChunkName, *io.SectionReader, error) {
	attestation, err := r.GetAttestation(version)
	if err != nil {
		return ledger.ChunkName{}, nil, err
	}
	object := &ChunkObject{
		ctx: r.ctx, archive: r.archive, name: attestation.Name, SizeBytes: attestation.SizeBytes, segments: &r.segments, encodings: &r.encodings,
		onError: func(err error) { r.reportIfDamaged(attestation.Name.LastVersion, err) },
	}
	return attestation.Name, io.NewSectionReader(object, 0, object.SizeBytes), nil
}

// ReportDamage implements chunkstore.Archive.
func (r *Reader) ReportDamage(name ledger.ChunkName, err error) {
	r.attestations.removeItems(func(cached *ledger.ChunkAttestation) bool { return cached.Name == name })
	r.encodings.removeItems(func(cached cachedEncoding) bool { return cached.chunk == name })
	r.segments.removeItems(func(cached segment) bool { return cached.chunk == name })
	r.reportIfDamaged(name.LastVersion, fmt.Errorf("%w: %s", ErrDamaged, err.Error()))
}

func (r *Reader) reportIfDamaged(version ledger.Version, err error) {
	if r.OnDamage != nil && errors.Is(err, ErrDamaged) {
		r.lastDamagedVersion.Store(max(r.lastDamagedVersion.Load(), uint64(version)))
		r.OnDamage(version, err)
	}
}

func (r *Reader) GetAttestation(version ledger.Version) (*ledger.ChunkAttestation, error) {
	attestation, found := r.attestations.findItem(func(cached *ledger.ChunkAttestation) bool {
		return cached.Name.FirstVersion <= version && version <= cached.Name.LastVersion
	})
	if found {
		return attestation, nil
	}
	verifier, err := r.getVerifier()
	if err != nil {
		return nil, err
	}
	if attestation, err = r.archive.FindAttestation(r.ctx, verifier, version); err != nil {
		return nil, err
	}
	if err := CheckAttestationCovers(attestation, version); err != nil {
		if attestation != nil {
			version = max(version, attestation.Name.FirstVersion-1)
		}
		r.reportIfDamaged(version, err)
		return nil, err
	}
	r.attestations.addItem(attestation)
	return attestation, nil
}

// CheckAttestationCovers takes the result of FindAttestation.
func CheckAttestationCovers(attestation *ledger.ChunkAttestation, version ledger.Version) error {
	if attestation == nil || attestation.Name.FirstVersion > version || attestation.Name.LastVersion < version {
		return fmt.Errorf("%w: no valid attestation covers version %d", ErrDamaged, version)
	}
	return nil
}
