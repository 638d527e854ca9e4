package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"path"
	"strconv"
	"strings"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

const (
	AttestationDirectory = "attestations"
	// lookupObjectCount attestations are considered for one lookup.
	lookupObjectCount = 16
	// firstAttestationPageCount covers about as many chunks as the first page of IterateChunks.
	firstAttestationPageCount = 5 * probeChunkCount
)

// AttestationKey names one node's attestation of the chunk that ends at lastVersion.
type AttestationKey struct {
	LastVersion ledger.Version
	NodeID      ledger.NodeID
}

// GetAttestationStem sorts by last version, so the first attestation after the
// stem of any version is that of its chunk.
func (a *Archive) GetAttestationStem(version ledger.Version) string {
	return a.getRangeStem(AttestationDirectory, version)
}

func (a *Archive) GetAttestationName(key AttestationKey) string {
	return fmt.Sprintf("%s.node-%d", a.GetAttestationStem(key.LastVersion), key.NodeID)
}

func (a *Archive) ParseAttestationName(name string) (AttestationKey, bool) {
	versionText, nodeText, _ := strings.Cut(path.Base(name), ".node-")
	// A number that does not parse fails the comparison.
	version, _ := strconv.ParseUint(versionText, 10, 64)
	nodeID, _ := strconv.ParseUint(nodeText, 10, 64)
	key := AttestationKey{ledger.Version(version), ledger.NodeID(nodeID)}
	return key, a.GetAttestationName(key) == name
}

func (a *Archive) ReadAttestation(ctx context.Context, verifier *ledger.Verifier, key AttestationKey) (*ledger.ChunkAttestation, error) {
	name := a.GetAttestationName(key)
	var encoded strings.Builder
	if err := a.Bucket.ReadObject(ctx, name, 0, ledger.MaxAttestationBytes+1, &encoded); err != nil {
		return nil, MarkMissingAsDamage(err)
	}
	attestation, err := verifier.OpenAttestation(key.NodeID, []byte(encoded.String()))
	if err == nil && attestation.Name.LastVersion != key.LastVersion {
		err = fmt.Errorf("it describes chunk %s", attestation.Name)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: object %q: %w", ErrDamaged, name, err)
	}
	return attestation, nil
}

// IterateAttestations yields the objects among the attestations of the chunks that end at or after version. An error is the last element.
func (a *Archive) IterateAttestations(ctx context.Context, version ledger.Version) iter.Seq2[objectstore.Object, error] {
	return objectstore.IterateGrowingPages(ctx, a.Bucket, a.GetObjectName(AttestationDirectory), a.GetAttestationStem(version), firstAttestationPageCount)
}

// FindAttestation returns the first valid attestation of a chunk that ends at or after version, or nil.
func (a *Archive) FindAttestation(ctx context.Context, verifier *ledger.Verifier, version ledger.Version) (*ledger.ChunkAttestation, error) {
	objects, err := a.Bucket.ListObjects(ctx, a.GetObjectName(AttestationDirectory), a.GetAttestationStem(version), lookupObjectCount)
	for _, object := range objects {
		if key, isValid := a.ParseAttestationName(object.Name); isValid {
			if attestation, err := a.ReadAttestation(ctx, verifier, key); !errors.Is(err, ErrDamaged) {
				return attestation, err
			}
		}
	}
	return nil, err
}

func GetAttestedDigest(attestation *ledger.ChunkAttestation) objectstore.Digest {
	return objectstore.Digest{SizeBytes: attestation.SizeBytes, SHA256: attestation.SHA256}
}

// CopyVerifiedObject copies an object to output, and fails with ErrDamaged unless it has the expected digest.
func (a *Archive) CopyVerifiedObject(ctx context.Context, name string, expected objectstore.Digest, output io.Writer) error {
	content := objectstore.NewDigestWriter()
	if err := a.Bucket.ReadObject(ctx, name, 0, expected.SizeBytes+1, io.MultiWriter(content, output)); err != nil {
		return MarkMissingAsDamage(err)
	}
	return CompareDigests(name, content.GetDigest(), expected)
}

func (a *Archive) VerifyChunk(ctx context.Context, attestation *ledger.ChunkAttestation, throttle pacing.Throttle) error {
	return a.CompareChunk(ctx, attestation.Name, GetAttestedDigest(attestation), throttle)
}
