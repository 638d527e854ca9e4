package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"strconv"
	"strings"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

const (
	attestationDirectory = "attestations"
	// lookupObjectCount attestations are considered for one lookup.
	lookupObjectCount = 16
)

// attestationKey names one node's attestation of the chunk that ends at lastVersion.
type attestationKey struct {
	lastVersion ledger.Version
	nodeID      ledger.NodeID
}

// getAttestationStem sorts by last version, so the first attestation after the
// stem of any version is that of its chunk.
func (a *Archive) getAttestationStem(version ledger.Version) string {
	return a.getRangeStem(attestationDirectory, version)
}

func (a *Archive) getAttestationName(key attestationKey) string {
	return fmt.Sprintf("%s.node-%d", a.getAttestationStem(key.lastVersion), key.nodeID)
}

func (a *Archive) parseAttestationName(name string) (attestationKey, bool) {
	versionText, nodeText, _ := strings.Cut(path.Base(name), ".node-")
	// A number that does not parse fails the comparison.
	version, _ := strconv.ParseUint(versionText, 10, 64)
	nodeID, _ := strconv.ParseUint(nodeText, 10, 64)
	key := attestationKey{ledger.Version(version), ledger.NodeID(nodeID)}
	return key, a.getAttestationName(key) == name
}

func (a *Archive) readAttestation(ctx context.Context, verifier *ledger.Verifier, key attestationKey) (*ledger.ChunkAttestation, error) {
	name := a.getAttestationName(key)
	var encoded strings.Builder
	if err := a.bucket.ReadObject(ctx, name, 0, ledger.MaxAttestationBytes+1, &encoded); err != nil {
		return nil, markMissingAsDamage(err)
	}
	attestation, err := verifier.OpenAttestation(key.nodeID, []byte(encoded.String()))
	if err == nil && attestation.Name.LastVersion != key.lastVersion {
		err = fmt.Errorf("it describes chunk %s", attestation.Name)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: object %q: %w", ErrDamaged, name, err)
	}
	return attestation, nil
}

// findAttestation returns the first valid attestation of a chunk that ends at or after version, or nil.
func (a *Archive) findAttestation(ctx context.Context, verifier *ledger.Verifier, version ledger.Version) (*ledger.ChunkAttestation, error) {
	objects, err := a.bucket.ListObjects(ctx, a.getName(attestationDirectory), a.getAttestationStem(version), lookupObjectCount)
	for _, object := range objects {
		if key, isValid := a.parseAttestationName(object.Name); isValid {
			if attestation, err := a.readAttestation(ctx, verifier, key); !errors.Is(err, ErrDamaged) {
				return attestation, err
			}
		}
	}
	return nil, err
}

func getAttestedDigest(attestation *ledger.ChunkAttestation) objectstore.Digest {
	return objectstore.Digest{SizeBytes: attestation.SizeBytes, SHA256: attestation.SHA256}
}

// copyVerifiedObject copies an object to output, and fails with ErrDamaged unless it has the expected digest.
func (a *Archive) copyVerifiedObject(ctx context.Context, name string, expected objectstore.Digest, output io.Writer) error {
	content := objectstore.NewDigestWriter()
	if err := a.bucket.ReadObject(ctx, name, 0, expected.SizeBytes+1, io.MultiWriter(content, output)); err != nil {
		return markMissingAsDamage(err)
	}
	return compareDigests(name, content.GetDigest(), expected)
}

func (a *Archive) verifyChunk(ctx context.Context, attestation *ledger.ChunkAttestation, throttle pacing.Throttle) error {
	return a.compareChunk(ctx, attestation.Name, getAttestedDigest(attestation), throttle)
}
