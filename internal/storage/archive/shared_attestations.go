package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sync"

	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/ledger"
)

// sharedAttestationConcurrency attestations are read at a time.
const sharedAttestationConcurrency = 32

// FindVerifiableEnd returns the last version, at most last, through which verifier accepts every attestation from version first on.
// A restored ledger knows only the members through its kept version, and later ones may have attested earlier chunks.
//
// Each chunk must also have the attested size and, from version firstRead on, the attested bytes.
func (a *Archive) FindVerifiableEnd(ctx context.Context, verifier *ledger.Verifier, first, firstRead, last ledger.Version) (ledger.Version, error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(sharedAttestationConcurrency)
	var mutex sync.Mutex
	limitEnd := func(version ledger.Version) ledger.Version {
		mutex.Lock()
		defer mutex.Unlock()
		last = min(last, version)
		return last
	}
	var previous AttestationKey
	for object, err := range a.IterateAttestations(ctx, first) {
		if err != nil {
			return 0, cmp.Or(group.Wait(), err)
		}
		key, isValid := a.ParseAttestationName(object.Name)
		if !isValid {
			continue
		} else if key.LastVersion > limitEnd(math.MaxUint64) {
			break
		}
		checksChunk := key.LastVersion != previous.LastVersion
		previous = key
		group.Go(func() error {
			err := RetryRequest(ctx, func() error {
				switch attestation, err := a.ReadAttestation(ctx, verifier, key); {
				case err != nil || !checksChunk:
					return err
				case key.LastVersion >= firstRead:
					return a.VerifyChunk(ctx, attestation, nil)
				default:
					return a.checkChunkSize(ctx, attestation)
				}
			})
			if errors.Is(err, ErrDamaged) {
				limitEnd(key.LastVersion - 1)
			}
			return IgnoreDamage(err)
		})
	}
	err := group.Wait()
	return last, err
}

// checkChunkSize fails with ErrDamaged if the object cannot hold the attested content. It reads only the index of a compressed one.
func (a *Archive) checkChunkSize(ctx context.Context, attestation *ledger.ChunkAttestation) error {
	stored, err := a.FindChunk(ctx, attestation.Name)
	if err != nil || stored.SizeBytes == attestation.SizeBytes {
		return MarkMissingAsDamage(err)
	}
	if isDeclared, err := a.DeclaresContent(ctx, attestation.Name, GetAttestedDigest(attestation)); err != nil || isDeclared {
		return err
	}
	return fmt.Errorf("%w: object %q has %d bytes, expected the content of %d bytes", ErrDamaged, stored.ObjectName, stored.SizeBytes, attestation.SizeBytes)
}
