//go:build process

package tests

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

// recordIntactChunks precedes damage to paths.
func (m *backupModel) recordIntactChunks(paths []string) {
	for _, path := range paths {
		if _, isRecorded := m.intactChunks[path]; !isRecorded && strings.HasSuffix(path, ".chunk") {
			content, err := os.ReadFile(path)
			require.NoError(m.t, err)
			m.intactChunks[path] = content
		}
	}
}

// listDamagedChunkEnds returns the last version of each unrepaired chunk of m.location that starts at or before maxVersion.
func (m *backupModel) listDamagedChunkEnds(maxVersion ledger.Version) (versions []ledger.Version) {
	directory := m.getLedgerDirectory()
	for path, expected := range m.intactChunks {
		name, isChunk := ledger.ParseChunkName(filepath.Base(path))
		require.True(m.t, isChunk, path)
		if !strings.HasPrefix(path, directory) || name.FirstVersion > maxVersion {
			continue
		}
		if actual, _ := os.ReadFile(path); !bytes.Equal(expected, actual) {
			versions = append(versions, name.LastVersion)
		}
	}
	return versions
}

// addConsentFlag adds --accept-missing-history only if the restore refuses, and requires that it names a damaged chunk.
func (m *backupModel) addConsentFlag(arguments []string) []string {
	if arguments[0] != "restore" || arguments[1] != m.location || slices.Contains(arguments, "--skip-history") {
		return arguments
	}
	maxVersion := uint64(math.MaxUint64)
	if index := slices.Index(arguments, "--to"); index >= 0 {
		maxVersion, _ = strconv.ParseUint(arguments[index+1], 10, 64)
	}
	damagedEnds := m.listDamagedChunkEnds(ledger.Version(maxVersion))
	if len(damagedEnds) == 0 {
		return arguments
	}
	kept, refusal := m.tryExactDryRun(arguments...)
	if refusal == nil {
		require.NotContains(m.t, damagedEnds, kept.Parent.FirstVersion-1, "a damaged chunk ends the history without consent")
	}
	if refusal == nil || !strings.Contains(refusal.Error(), "--accept-missing-history") {
		return arguments
	}
	arguments = append(slices.Clone(arguments), "--accept-missing-history")
	kept, err := m.tryExactDryRun(arguments...)
	require.NoError(m.t, err)
	require.Contains(m.t, damagedEnds, kept.Parent.FirstVersion-1, "no damaged chunk explains the refusal: %v", refusal)
	require.ErrorContains(m.t, refusal, fmt.Sprintf("before version %d ", kept.Parent.FirstVersion))
	return arguments
}

// addArchiveFlags requires that recover refuses an archive without an object of the ledger, which a new cluster's may be.
func (m *backupModel) addArchiveFlags(command []string) []string {
	if m.archiveLocation == "" {
		return command
	}
	for genesis := m.loadGenesis(); genesis != nil; genesis = genesis.GetContinuedGenesis() {
		if len(listFiles(m.t, filepath.Join(m.archiveLocation, genesis.LedgerID))) > 0 {
			return append(command, "--history", m.archiveLocation)
		}
	}
	for _, flagName := range []string{"--history", "--archive"} {
		_, err := m.tryExactDryRun(append(slices.Clone(command), flagName, m.archiveLocation)...)
		require.ErrorContains(m.t, err, "holds no object")
	}
	return append(command, "--accept-empty-archive")
}

// addLossFlag requires the expected response of recover to the log of survivor, and adds --accept-loss after a refusal.
func (m *backupModel) addLossFlag(command []string, survivor *localcluster.Node, expected refusalExpectation) []string {
	_, err := m.tryExactDryRun(command...)
	if err == nil {
		require.NotEqual(m.t, refusalRequired, expected, "recover ignores the lost end of a log")
		return command
	}
	require.NotEqual(m.t, refusalForbidden, expected, "the end of the log is intact, but: %v", err)
	require.ErrorContains(m.t, err, "survivor "+survivor.DataDirectory+" may have had later entries")
	return append(command, "--accept-loss")
}

type refusalExpectation string

const (
	refusalForbidden refusalExpectation = "forbidden"
	refusalAllowed   refusalExpectation = "allowed"
	refusalRequired  refusalExpectation = "required"

	logBlockBytes  = 4096
	logHeaderBytes = 56
)

// logFiles holds the files of a write-ahead log by path. Its parser is independent of package wal.
type logFiles map[string][]byte

type byteRange struct {
	path       string
	start, end int
}

func readLogFiles(t *testing.T, node *localcluster.Node) logFiles {
	files := logFiles{}
	for _, path := range listFiles(t, filepath.Join(node.DataDirectory, "wal")) {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		files[path] = content
	}
	return files
}

// findEndRanges returns the end marker of an intact log, and then its groups from the last one with an entry.
func (f logFiles) findEndRanges() []byteRange {
	groups, markers := map[uint64]byteRange{}, map[uint64]byteRange{}
	var lastSequence, lastEntrySequence uint64
	for path, content := range f {
		for start := 0; strings.HasSuffix(path, ".segment") && start+logBlockBytes <= len(content); {
			group := content[start:]
			sequence, payloadBytes := binary.LittleEndian.Uint64(group[8:]), int(binary.LittleEndian.Uint64(group[40:]))
			if sequence == 0 || !bytes.Equal(group[:8], content[:8]) {
				break
			}
			payload, entryOffset := group[logHeaderBytes:], 1
			if payload[0] != 0 {
				metadataBytes, prefixBytes := binary.Uvarint(payload[1:])
				entryOffset += prefixBytes + int(metadataBytes)
			}
			if lastSequence = max(lastSequence, sequence); payloadBytes > entryOffset {
				lastEntrySequence = max(lastEntrySequence, sequence)
			}
			end := start + logHeaderBytes
			if payloadBytes > 1 { // The header of a group without content implies its one byte.
				end += payloadBytes
			}
			groups[sequence], start = byteRange{path, start, end}, (end+logBlockBytes-1)/logBlockBytes*logBlockBytes
			markers[sequence] = byteRange{path, start, min(start+logHeaderBytes, len(content))}
		}
	}
	ranges := []byteRange{markers[lastSequence]}
	for sequence, group := range groups {
		if sequence >= lastEntrySequence {
			ranges = append(ranges, group)
		}
	}
	return ranges
}

// predictRefusal compares the intact log f with damaged. It applies if the intact survivors are not in every majority.
func (f logFiles) predictRefusal(damaged logFiles) refusalExpectation {
	ranges := f.findEndRanges()
	for _, part := range ranges {
		// A swap moves a segment to another path.
		if !slices.ContainsFunc(slices.Collect(maps.Values(damaged)), func(content []byte) bool {
			return len(content) >= part.end && bytes.Equal(content[part.start:part.end], f[part.path][part.start:part.end])
		}) {
			return refusalRequired
		}
	}
	for path, content := range f {
		if !strings.HasSuffix(path, ".segment") {
			continue
		}
		// The log may have continued in another segment that is truncated, or in one that has lost its first header.
		manifestPath, headerBytes := filepath.Join(filepath.Dir(path), "MANIFEST"), min(len(content), logHeaderBytes)
		if path != ranges[0].path && len(content) != len(damaged[path]) || !bytes.HasPrefix(damaged[path], content[:headerBytes]) ||
			!bytes.Equal(f[manifestPath], damaged[manifestPath]) && (len(content) == 0 || !bytes.Equal(content, damaged[path])) {
			return refusalAllowed
		}
	}
	return refusalForbidden
}

// The random damage of TestBackupModel rarely hits the end of a log, and its archive is rarely empty.
func TestRecoverRefusalsMatchTheModel(t *testing.T) {
	t.Parallel()
	m := newBackupModel(t, 1)
	m.startCluster()
	m.writeKeys()
	m.waitUntilConverged()
	require.NoError(t, m.cluster.Stop(m.ctx))
	survivor := m.cluster.Nodes[0]
	command := []string{"recover", survivor.DataDirectory, m.cluster.Nodes[1].DataDirectory}
	intact := readLogFiles(t, survivor)
	checkDamage := func(path string, expected refusalExpectation) {
		m.ctx = newContext(t)
		require.Equal(t, expected, intact.predictRefusal(readLogFiles(t, survivor)))
		m.addLossFlag(command, survivor, expected)
		require.NoError(t, os.WriteFile(path, intact[path], 0o600))
	}
	checkInversion := func(path string, offset int, expected refusalExpectation) {
		damageFile(t, damageInvert, path, path, (float64(offset)+0.5)/float64(len(intact[path])))
		checkDamage(path, expected)
	}
	ranges := intact.findEndRanges()
	for _, part := range ranges {
		checkInversion(part.path, part.start, refusalRequired)
		checkInversion(part.path, part.end-1, refusalRequired)
	}
	marker := ranges[0]
	checkInversion(marker.path, logHeaderBytes, refusalForbidden)
	checkInversion(marker.path, marker.end, refusalForbidden)
	checkInversion(filepath.Join(filepath.Dir(marker.path), "MANIFEST"), 0, refusalForbidden)
	for sizeBytes, expected := range map[int]refusalExpectation{marker.start: refusalRequired, marker.start + logBlockBytes: refusalForbidden} {
		require.NoError(t, os.WriteFile(marker.path, intact[marker.path][:sizeBytes], 0o600))
		checkDamage(marker.path, expected)
	}

	m.archiveLocation = t.TempDir()
	m.replaceCluster(m.addArchiveFlags(command))
}
