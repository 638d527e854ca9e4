package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// The manifest file holds two identical copies, each padded to whole blocks, so
// that one corrupt block loses nothing. All format versions share the envelope:
//
//	magic, format version (4 bytes), body length (4 bytes), body, CRC-32C
//
// The padding starts with endMarkerTag.
const (
	manifestName          = "MANIFEST"
	temporaryManifestName = "MANIFEST.tmp"
	manifestMagic         = "LKVWAL\r\n"
	formatVersion         = 1
	manifestHeaderBytes   = len(manifestMagic) + 8
	// maxManifestBytes is enough for a million segments.
	maxManifestBytes = 64 << 20
	// minDescriptorBytes is a salt and two one-byte integers.
	minDescriptorBytes = 10
)

type manifest struct {
	// state supersedes the state in groups up to state.sequence.
	state logState
	// start is the position before the first entry.
	start cluster.LogPosition
	// baseSequence precedes the sequence number of the first group.
	baseSequence Sequence
	segments     []segmentDescriptor
	// predatesEndMarkers is set if the file has no endMarkerTag. Encoding ignores it.
	predatesEndMarkers bool
}

// buildManifestLocked describes the log with newSpares added.
func (l *Log) buildManifestLocked(newSpares []*segment) manifest {
	result := manifest{state: l.state, start: l.index.start, baseSequence: l.state.sequence}
	if len(l.segments) > 0 && l.segments[0].usedBytes > 0 {
		result.baseSequence = l.segments[0].firstSequence - 1
	}
	for _, segments := range [][]*segment{l.segments, newSpares} {
		for _, segment := range segments {
			result.segments = append(result.segments, segment.segmentDescriptor)
		}
	}
	return result
}

func (m manifest) encodeBody() []byte {
	var body []byte
	for _, field := range [...]uint64{
		uint64(m.state.sequence), m.state.hardState.term, m.state.hardState.vote, m.state.hardState.commit,
		uint64(m.start.Term), uint64(m.start.Index), uint64(m.baseSequence),
	} {
		body = codec.AppendUvarint(body, field)
	}
	body = appendMetadata(body, m.state.metadata)
	body = codec.AppendBytes(body, m.state.damage)
	body = codec.AppendUvarint(body, len(m.segments))
	for _, descriptor := range m.segments {
		body = codec.AppendUvarint(body, descriptor.number)
		body = binary.LittleEndian.AppendUint64(body, descriptor.salt)
		body = codec.AppendUvarint(body, descriptor.sizeBytes)
	}
	return body
}

func decodeManifestBody(body []byte) (manifest, error) {
	decoder := codec.NewDecoder(body)
	var m manifest
	m.state.sequence = Sequence(decoder.ReadUvarint())
	m.state.hardState = hardState{term: decoder.ReadUvarint(), vote: decoder.ReadUvarint(), commit: decoder.ReadUvarint()}
	m.start = cluster.LogPosition{Term: ledger.Term(decoder.ReadUvarint()), Index: cluster.LogIndex(decoder.ReadUvarint())}
	m.baseSequence = Sequence(decoder.ReadUvarint())
	m.state.metadata = readMetadata(&decoder)
	m.state.damage = string(decoder.ReadBytes())
	listed := map[uint64]bool{}
	for range decoder.ReadCount(minDescriptorBytes) {
		descriptor := segmentDescriptor{number: decoder.ReadUvarint(), salt: decoder.ReadUint64(), sizeBytes: int64(decoder.ReadUvarint())}
		if listed[descriptor.number] {
			decoder.Fail("segment %d is listed twice", descriptor.number)
			break
		}
		listed[descriptor.number] = true
		m.segments = append(m.segments, descriptor)
	}
	if err := decoder.Finish(); err != nil {
		return manifest{}, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return m, nil
}

// encodeManifestFile returns the contents of a manifest file.
func encodeManifestFile(version uint32, body []byte) []byte {
	envelope := binary.LittleEndian.AppendUint32([]byte(manifestMagic), version)
	envelope = binary.LittleEndian.AppendUint32(envelope, uint32(len(body)))
	envelope = appendChecksum(append(envelope, body...))
	return bytes.Repeat(padToBlock(append(envelope, endMarkerTag...)), 2)
}

// decodeManifestFile decodes the first copy with a valid checksum. The checksum
// is verified first, so corruption is not mistaken for another format version.
func decodeManifestFile(contents []byte) (manifest, error) {
	for _, envelope := range [][]byte{contents, contents[len(contents)/2:]} {
		if len(envelope) < manifestHeaderBytes || !bytes.HasPrefix(envelope, []byte(manifestMagic)) {
			continue
		}
		version := binary.LittleEndian.Uint32(envelope[len(manifestMagic):])
		bodyEnd := int64(manifestHeaderBytes) + int64(binary.LittleEndian.Uint32(envelope[len(manifestMagic)+4:]))
		if bodyEnd+checksumBytes > int64(len(envelope)) || !verifyChecksum(envelope[:bodyEnd+checksumBytes]) {
			continue
		}
		if version != formatVersion {
			return manifest{}, fmt.Errorf("%w %d: this release reads version %d", ErrUnsupportedVersion, version, formatVersion)
		}
		decoded, err := decodeManifestBody(envelope[manifestHeaderBytes:bodyEnd])
		decoded.predatesEndMarkers = !bytes.Contains(contents, []byte(endMarkerTag)) // The body has no client's bytes.
		return decoded, err
	}
	return manifest{}, fmt.Errorf("%w: no copy has a valid checksum", ErrCorrupt)
}

func (l *Log) readFile(path string, maxBytes int64) ([]byte, error) {
	file, err := l.options.FS.Open(path)
	if err != nil {
		return nil, err
	}
	contents, err := io.ReadAll(io.LimitReader(file, maxBytes))
	return contents, errors.Join(err, file.Close())
}

func (l *Log) readManifest() (manifest, error) {
	contents, err := l.readFile(l.getPath(manifestName), maxManifestBytes)
	if err != nil {
		return manifest{}, err
	}
	return decodeManifestFile(contents)
}

// writeManifest replaces the manifest atomically and durably.
func (l *Log) writeManifest(m manifest) error {
	fs, temporaryPath := l.options.FS, l.getPath(temporaryManifestName)
	file, err := fs.Create(temporaryPath, writeCategory)
	if err != nil {
		return err
	}
	if err := errors.Join(writeAndSync(file, encodeManifestFile(formatVersion, m.encodeBody()), 0), file.Close()); err != nil {
		return err
	}
	if err := fs.Rename(temporaryPath, l.getPath(manifestName)); err != nil {
		return err
	}
	return durable.SyncDirectory(fs, l.options.Directory)
}
