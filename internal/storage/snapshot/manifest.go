package snapshot

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// ManifestFormatVersion is the format that this build writes and reads.
	ManifestFormatVersion = 1
	maxManifestBytes      = 4 << 10
)

// Manifest describes the state at one snapshot point. Its encoding is
// byte-identical on all replicas. The digest and the root are hexadecimal.
type Manifest struct {
	FormatVersion int                  `json:"format_version"`
	LedgerID      string               `json:"ledger_id"`
	TransactionID ledger.TransactionID `json:"transaction_id"`
	LogIndex      cluster.LogIndex     `json:"log_index"`
	StateDigest   string               `json:"state_digest"`
	KeyCount      uint64               `json:"key_count"`
	TreeRoot      string               `json:"tree_root"`
}

// ParseManifest decodes the content of a manifest file.
func ParseManifest(content []byte) (Manifest, error) {
	if len(content) > maxManifestBytes {
		return Manifest{}, fmt.Errorf("manifest exceeds %d bytes", maxManifestBytes)
	}
	// A type error leaves the other fields decoded, so a newer format is named as such.
	var manifest Manifest
	err := json.Unmarshal(content, &manifest)
	if manifest.FormatVersion > ManifestFormatVersion || err == nil && manifest.FormatVersion != ManifestFormatVersion {
		return Manifest{}, fmt.Errorf("manifest format version is %d, expected %d", manifest.FormatVersion, ManifestFormatVersion)
	}
	if err != nil {
		return Manifest{}, fmt.Errorf("parse manifest: %w", err)
	}
	return manifest, nil
}

func (d *Directory) readManifestBytes(version ledger.Version) ([]byte, error) {
	path := d.GetPath(FormatManifestName(version))
	file, err := d.fs.Open(path)
	if err != nil {
		return nil, fmt.Errorf("open manifest of version %d: %w", version, err)
	}
	content, err := io.ReadAll(io.LimitReader(file, maxManifestBytes+1))
	if err = errors.Join(err, file.Close()); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return content, nil
}

func encodeManifest(manifest Manifest) ([]byte, error) {
	content, err := json.MarshalIndent(manifest, "", "  ")
	return append(content, '\n'), err
}

// ReadManifest reads the manifest of version.
func (d *Directory) ReadManifest(version ledger.Version) (Manifest, error) {
	path := d.GetPath(FormatManifestName(version))
	content, err := d.readManifestBytes(version)
	if err != nil {
		return Manifest{}, err
	}
	manifest, err := ParseManifest(content)
	if err != nil {
		return Manifest{}, fmt.Errorf("read %s: %w", path, err)
	}
	if manifest.TransactionID.Version != version {
		return Manifest{}, fmt.Errorf("read %s: manifest describes version %d, expected %d", path, manifest.TransactionID.Version, version)
	}
	return manifest, nil
}

// WriteManifest creates or replaces a manifest. It is durable after Sync.
func (d *Directory) WriteManifest(manifest Manifest) error {
	content, err := encodeManifest(manifest)
	if err != nil {
		return fmt.Errorf("encode manifest %s: %w", manifest.TransactionID, err)
	}
	return d.CreateAtomically(FormatManifestName(manifest.TransactionID.Version), func(temporaryPath string) error {
		file, err := d.fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		if _, err = file.Write(content); err == nil {
			err = file.Sync()
		}
		return errors.Join(err, file.Close())
	})
}
