// Package archive is the format of an archive or a backup. It names, encodes, writes and reads a ledger's chunks,
// increments, attestations, handovers and snapshots in an objectstore.Bucket, and starts no background work.
// Package archiver fills a cluster's archive, and package archiveaudit presents one to an auditor.
package archive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"sync/atomic"

	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// FormatVersion covers the object names and every JSON object.
	FormatVersion = 1

	DescriptionName    = "archive.json"
	handoverDirectory  = "handovers"
	maxJSONObjectBytes = 64 << 20
)

// ErrDamaged reports a reachable archive that lacks an object, or holds other bytes than it should.
var ErrDamaged = chunkstore.ErrArchiveDamaged

// errUnsupportedFormat is not damage: a later release may have written the object.
var errUnsupportedFormat = errors.New("unsupported format")

var ledgerIDPattern = regexp.MustCompile(`^[0-9a-f]{32}$`)

// Archive is the part of a bucket that belongs to one ledger. It is safe for concurrent use.
type Archive struct {
	Bucket   objectstore.Bucket
	ledgerID string
	// IsOwn is set for a running node. Its cluster writes no format that it cannot read, so an unknown format version is damage.
	IsOwn bool
	// These are set by EnableChunkRanges.
	writesRanges, compressesEveryChunk atomic.Bool
	hasLayoutMarker                    atomic.Bool
}

// New returns the archive of ledgerID. It performs no I/O.
func New(bucket objectstore.Bucket, ledgerID string) *Archive {
	return &Archive{Bucket: bucket, ledgerID: ledgerID}
}

// ListLedgerIDs returns the first limit ledgers that bucket holds.
func ListLedgerIDs(ctx context.Context, bucket objectstore.Bucket, limit int) (ledgerIDs []string, err error) {
	for startAfter := ""; len(ledgerIDs) < limit; {
		objects, err := bucket.ListObjects(ctx, "", startAfter, 1)
		if err != nil || len(objects) == 0 {
			return ledgerIDs, err
		}
		top := objects[0].Name
		for path.Dir(top) != "." && path.Dir(top) != "/" {
			top = path.Dir(top)
		}
		if ledgerIDPattern.MatchString(top) {
			ledgerIDs = append(ledgerIDs, top)
		}
		startAfter = max(top+"/~", objects[0].Name)
	}
	return ledgerIDs, nil
}

// IsLedgerDirectory reports whether a local directory is the part of an archive or a backup that holds one ledger.
func IsLedgerDirectory(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, DescriptionName))
	return err == nil && ledgerIDPattern.MatchString(filepath.Base(directory))
}

func (a *Archive) GetObjectName(elements ...string) string {
	return a.ledgerID + "/" + path.Join(elements...)
}

// description is the first object of an archive.
type description struct {
	// IsWrittenByNodes is false in a backup, and in an archive that release 0.1.0 created.
	IsWrittenByNodes bool            `json:"written_by_nodes,omitempty"`
	FormatVersion    int             `json:"format_version"`
	Genesis          *ledger.Genesis `json:"genesis"`
}

// ReadGenesis returns the archive's unauthenticated copy of trust.json. It fails
// with objectstore.ErrNotFound if nothing of the ledger is archived.
func (a *Archive) ReadGenesis(ctx context.Context) (*ledger.Genesis, error) {
	var stored description
	if err := a.readJSON(ctx, a.GetObjectName(DescriptionName), &stored); err != nil {
		return nil, err
	}
	if stored.Genesis == nil || stored.Genesis.LedgerID != a.ledgerID {
		return nil, fmt.Errorf("%w: %s does not describe that ledger", ErrDamaged, a.GetObjectName(DescriptionName))
	}
	if err := stored.Genesis.Validate(); err != nil {
		return stored.Genesis, fmt.Errorf("%w: object %q: %w", ErrDamaged, a.GetObjectName(DescriptionName), err)
	}
	return stored.Genesis, nil
}

// Initialize creates the description of a cluster's own archive, unless a description exists.
func (a *Archive) Initialize(ctx context.Context, genesis *ledger.Genesis) error {
	return a.createDescription(ctx, description{IsWrittenByNodes: true, Genesis: genesis})
}

func (a *Archive) createDescription(ctx context.Context, created description) error {
	created.FormatVersion = FormatVersion
	return IgnoreExists(a.CreateJSON(ctx, a.GetObjectName(DescriptionName), created))
}

func IgnoreExists(err error) error {
	if errors.Is(err, objectstore.ErrExists) {
		return nil
	}
	return err
}

// MarkMissingAsDamage is for an object that must exist.
func MarkMissingAsDamage(err error) error {
	if errors.Is(err, objectstore.ErrNotFound) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}

func (a *Archive) CreateJSON(ctx context.Context, name string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return objectstore.CreateSmallObject(ctx, a.Bucket, name, append(content, '\n'))
}

// readJSON repeats a failed read for a command. A node repeats its whole task instead.
func (a *Archive) readJSON(ctx context.Context, name string, value any) error {
	var content []byte
	readContent := func() (err error) {
		content, err = objectstore.ReadSmallObject(ctx, a.Bucket, name, maxJSONObjectBytes)
		return err
	}
	var err error
	if a.IsOwn {
		err = readContent()
	} else {
		err = RetryRequest(ctx, readContent)
	}
	if err != nil {
		return err
	}
	if err := DecodeVersionedJSON(content, value); errors.Is(err, errUnsupportedFormat) && !a.IsOwn {
		return fmt.Errorf("parse object %q: %w", name, err)
	} else if err != nil {
		return fmt.Errorf("%w: parse object %q: %w", ErrDamaged, name, err)
	}
	return nil
}

// DecodeVersionedJSON reads the version first, because a newer format may have other fields.
func DecodeVersionedJSON(content []byte, value any) error {
	var envelope struct {
		FormatVersion int `json:"format_version"`
	}
	if err := json.Unmarshal(content, &envelope); err != nil {
		return err
	}
	if envelope.FormatVersion == 0 {
		return errors.New("format version is 0 or missing")
	} else if envelope.FormatVersion != FormatVersion {
		return fmt.Errorf("%w: format version is %d, this release supports %d", errUnsupportedFormat, envelope.FormatVersion, FormatVersion)
	}
	return json.Unmarshal(content, value)
}

type handoverObject struct {
	FormatVersion int `json:"format_version"`
	ledger.Handover
}

func (a *Archive) GetHandoverName(index int) string {
	return a.GetObjectName(handoverDirectory, fmt.Sprintf("%06d.json", index+1))
}

// WriteHandovers archives chain from index first on, so that the attestations of later members can be verified.
func (a *Archive) WriteHandovers(ctx context.Context, chain []ledger.Handover, first int) error {
	for index := first; index < len(chain); index++ {
		if err := IgnoreExists(a.CreateJSON(ctx, a.GetHandoverName(index), handoverObject{FormatVersion, chain[index]})); err != nil {
			return err
		}
	}
	return nil
}

// LoadVerifier returns the keys of genesis, and those that the archived handovers prove.
func (a *Archive) LoadVerifier(ctx context.Context, genesis *ledger.Genesis) (*ledger.Verifier, error) {
	chain, err := a.ReadHandovers(ctx)
	if err != nil {
		return nil, err
	}
	verifier, err := ledger.NewVerifier(genesis, chain...)
	if err != nil {
		return nil, fmt.Errorf("read the archived handovers: %w", err)
	}
	return verifier, nil
}

// ReadHandovers verifies nothing.
func (a *Archive) ReadHandovers(ctx context.Context) (chain []ledger.Handover, err error) {
	for err == nil {
		var stored handoverObject
		if err = a.readJSON(ctx, a.GetHandoverName(len(chain)), &stored); errors.Is(err, objectstore.ErrNotFound) {
			return chain, nil
		}
		chain = append(chain, ledger.Handover{Record: stored.Record, Checkpoint: stored.Checkpoint})
	}
	return nil, fmt.Errorf("read the archived handovers: %w", err)
}
