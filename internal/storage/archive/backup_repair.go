package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

// DamagedDirectory keeps the objects that a backup has replaced. Nothing reads it.
const DamagedDirectory = "damaged"

// Destination is an Archive to which the backup command writes. Unlike a node,
// it replaces a damaged object, after copying that to DamagedDirectory.
type Destination struct {
	*Archive
	// ReportRepair receives a description of each damaged object.
	ReportRepair func(string)
}

// errReadableAgain ends a run whose verdict on an object was a transient read error.
var errReadableAgain = errors.New("the read error was transient, so the object stays; repeat the command")

// Quarantine moves an object, if it exists, to DamagedDirectory. Its failure is never ErrDamaged.
func (d Destination) Quarantine(ctx context.Context, name string, cause error) error {
	var evidenceName string
	err := RetryRequest(ctx, func() error {
		content := objectstore.NewDigestWriter()
		if err := d.Bucket.ReadObject(ctx, name, 0, objectstore.ToEnd, content); isConfirmedUnreadable(err) {
			evidenceName = d.GetObjectName(DamagedDirectory, fmt.Sprintf("%s.unreadable-%d", strings.TrimPrefix(name, d.GetObjectName()), time.Now().UnixNano()))
			return d.moveUnreadableObject(ctx, name, evidenceName)
		} else if err != nil {
			return err
		} else if errors.Is(cause, objectstore.ErrUnreadable) {
			return errReadableAgain
		}
		digest := content.GetDigest()
		evidenceName = d.GetObjectName(DamagedDirectory, fmt.Sprintf("%s.%.8x", strings.TrimPrefix(name, d.GetObjectName()), digest.SHA256[:]))
		if err := IgnoreExists(d.Bucket.CreateObject(ctx, evidenceName, d.openObject(ctx, name, digest.SizeBytes), digest)); err != nil {
			return err
		}
		return d.Bucket.DeleteObject(ctx, name)
	})
	switch {
	case errors.Is(err, objectstore.ErrNotFound):
		return nil
	case errors.Is(err, ErrDamaged):
		return fmt.Errorf("move object %q away (%s): %s", name, cause.Error(), err.Error())
	case err != nil:
		return fmt.Errorf("move object %q away (%s): %w", name, cause.Error(), err)
	}
	d.ReportRepair(fmt.Sprintf("moved %s to %s: %v", name, evidenceName, cause))
	return nil
}

// moveUnreadableObject keeps the object itself, of which a copy would lack bytes. It requires
// that the object is still unreadable after a new one was read, since every read fails in an outage.
func (d Destination) moveUnreadableObject(ctx context.Context, name, evidenceName string) error {
	if err := probeReads(ctx, d.Bucket, d.ledgerID); err != nil {
		return err
	}
	if err := d.Bucket.ReadObject(ctx, name, 0, objectstore.ToEnd, io.Discard); !isConfirmedUnreadable(err) {
		return cmp.Or(err, errReadableAgain)
	}
	return d.Bucket.MoveObject(ctx, name, evidenceName)
}

// replaceDamaged calls write, and again after a Quarantine if the object holds other bytes.
func (d Destination) replaceDamaged(ctx context.Context, name string, write func() error) error {
	damage := write()
	if !errors.Is(damage, ErrDamaged) {
		return damage
	}
	if err := d.Quarantine(ctx, name, damage); err != nil {
		return err
	}
	return write()
}

// RepairChunk is WriteChunk that replaces other bytes. It compresses content at once, but creates or
// replaces the object only after waitForPredecessor has returned nil. It may call that several times.
func (d Destination) RepairChunk(ctx context.Context, name ledger.ChunkName, content []byte, waitForPredecessor func() error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	writeContent := newMemorySource(content)
	// CreateChunk reads its whole source before it creates the object.
	source := func(output io.Writer) (objectstore.Digest, error) {
		digest, err := writeContent(output)
		if err := waitForPredecessor(); err != nil {
			cancel() // No retry can succeed.
			// The predecessor's ErrDamaged must not quarantine this chunk.
			return digest, fmt.Errorf("the predecessor of chunk %s was not stored: %s", name, err.Error())
		}
		return digest, err
	}
	// If the chunk is missing, the name is not used.
	stored, _ := d.FindChunk(ctx, name)
	return d.replaceDamaged(ctx, stored.ObjectName, func() error { return d.writeVerifiedChunk(ctx, name, source) })
}

// RepairDescription stores genesis. A valid description with other content is replaced
// only if isTrusted, since it is otherwise what a node's trust.json is compared with.
func (d Destination) RepairDescription(ctx context.Context, genesis *ledger.Genesis, isTrusted bool) error {
	name := d.GetObjectName(DescriptionName)
	return d.replaceDamaged(ctx, name, func() error {
		var stored description
		if err := RetryRequest(ctx, func() error { return d.createDescription(ctx, description{Genesis: genesis}) }); err != nil {
			return err
		}
		if err := d.readJSON(ctx, name, &stored); err != nil {
			return err
		}
		switch {
		case stored.Genesis == nil || stored.Genesis.LedgerID != genesis.LedgerID || stored.Genesis.Validate() != nil:
		case bytes.Equal(stored.Genesis.GetRecord().Payload, genesis.GetRecord().Payload):
			return nil
		case !isTrusted:
			return fmt.Errorf("object %q has another trust.json than the cluster; if the object is damaged, --trust replaces it", name)
		}
		return fmt.Errorf("%w: the description differs from trust.json", ErrDamaged)
	})
}

// RepairHandovers stores chain.
func (d Destination) RepairHandovers(ctx context.Context, chain []ledger.Handover) error {
	for index := range chain {
		if err := d.replaceDamaged(ctx, d.GetHandoverName(index), func() error {
			return d.createVerifiedJSON(ctx, d.GetHandoverName(index), handoverObject{FormatVersion, chain[index]})
		}); err != nil {
			return err
		}
	}
	return nil
}

// QuarantineSnapshot withdraws the snapshot of version. Its files may serve other snapshots, and stay.
func (d Destination) QuarantineSnapshot(ctx context.Context, version ledger.Version, cause error) error {
	return d.Quarantine(ctx, d.GetSnapshotName(version), cause)
}

// QuarantineSnapshotFile is Quarantine for the object of file.
func (d Destination) QuarantineSnapshotFile(ctx context.Context, file SnapshotFile, cause error) error {
	return d.Quarantine(ctx, d.GetSnapshotFileName(file), cause)
}
