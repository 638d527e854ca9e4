package archive

import (
	"context"

	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/ledger"
)

// WriteInheritedChunk stores a chunk of an ancestor that no node of a restored ledger holds, with each signer's attestation.
func (a *Archive) WriteInheritedChunk(ctx context.Context, name ledger.ChunkName, content []byte, signers []*ledger.Signer) error {
	if err := a.WriteChunk(ctx, name, content); err != nil {
		return err
	}
	writer := chunkstore.NewAttestationWriter()
	_, _ = writer.Write(content) // It never returns an error.
	attestation := writer.BuildAttestation(name)
	for _, signer := range signers {
		if err := a.createVerifiedObject(ctx, a.GetAttestationName(AttestationKey{name.LastVersion, signer.GetNodeID()}), signer.SignAttestation(attestation)); err != nil {
			return err
		}
	}
	return nil
}
