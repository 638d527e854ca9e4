package main

import (
	"encoding/binary"
	"iter"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/cespare/xxhash/v2"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/internal/storage/engine"
)

// maxTableCount is the engine's default MaxStepCount.
const maxTableCount = 2048

// layout has the runs of a store in its steady state, at a moment when every tier's cursor is at the first key.
// Each tier then has the same number of runs, and a sweep has consumed the last 1/n, 2/n ... of the keys of all but the newest.
//
// Unlike in a real store, each key has one row: the key at a position belongs to the run that owns its
// residue modulo the period, and to the bottom run if there is none or that part of the run is consumed.
type layout struct {
	keyCount int
	// tiers holds the runs of each tier, newest first.
	tiers  [][]*run
	bottom *run
	// owners has the run of each residue.
	owners []*run
}

type run struct {
	// residues is ascending.
	residues []int
	// endPosition is the first position that a sweep has consumed.
	endPosition int
	tables      []*table
}

// table holds the keys of its run from firstPosition up to endPosition.
type table struct {
	run                        *run
	number                     uint64
	firstPosition, endPosition int
	// The other fields are set when the table is written.
	keys               engine.KeyRange
	rowCount, rowBytes int
}

// planLayout uses the fewest tiers of at most maxRunsPerTier runs, as the engine's policy does.
func planLayout(keyCount, deltaRowCount, maxRunsPerTier, rowBytes int) *layout {
	planned := &layout{keyCount: keyCount, bottom: &run{endPosition: keyCount}, owners: make([]*run, keyCount/deltaRowCount)}
	// The last tier's runs together are as large as the bottom run, and half of their rows remain.
	growth := float64(len(planned.owners)) * 2 / 3
	tierCount := int(math.Ceil(math.Log(growth/2) / math.Log(float64(maxRunsPerTier))))
	freeResidues, residuesPerRun := rand.New(rand.NewPCG(1, 1)).Perm(len(planned.owners)), 1
	for range tierCount {
		runs := make([]*run, int(math.Pow(growth, 1/float64(tierCount))))
		for index := range runs {
			runs[index] = &run{residues: slices.Sorted(slices.Values(freeResidues[:residuesPerRun])), endPosition: keyCount - keyCount*index/len(runs)}
			freeResidues = freeResidues[residuesPerRun:]
			for _, residue := range runs[index].residues {
				planned.owners[residue] = runs[index]
			}
		}
		planned.tiers, residuesPerRun = append(planned.tiers, runs), residuesPerRun*len(runs)
	}
	for residue := range planned.owners {
		planned.bottom.residues = append(planned.bottom.residues, residue)
	}
	planned.divideRuns(max(keyCount/maxTableCount, int(engine.DefaultShape.StepBytes)/rowBytes))
	return planned
}

func (l *layout) listRuns() []*run {
	return append(slices.Concat(l.tiers...), l.bottom)
}

// divideRuns creates tables of at most about tableRowCount rows.
func (l *layout) divideRuns(tableRowCount int) {
	var number uint64
	for _, divided := range l.listRuns() {
		tableCount := divided.endPosition/len(l.owners)*len(divided.residues)/tableRowCount + 1
		for index := range tableCount {
			number++
			divided.tables = append(divided.tables, &table{
				run: divided, number: number, firstPosition: divided.endPosition * index / tableCount, endPosition: divided.endPosition * (index + 1) / tableCount,
			})
		}
	}
}

// iteratePositions yields the positions of the keys of listed, in order.
func (l *layout) iteratePositions(listed *table) iter.Seq[int] {
	return func(yield func(int) bool) {
		for start := listed.firstPosition - listed.firstPosition%len(l.owners); start < listed.endPosition; start += len(l.owners) {
			for _, residue := range listed.run.residues {
				position, owner := start+residue, l.owners[residue]
				if owner == nil || position >= owner.endPosition {
					owner = l.bottom
				}
				if owner == listed.run && position >= listed.firstPosition && position < listed.endPosition && !yield(position) {
					return
				}
			}
		}
	}
}

// encodeManifest returns a manifest of format 2 without its hash of the tables, which engine.Open adds.
func (l *layout) encodeManifest() []byte {
	const formatVersion = 2
	content := codec.AppendUvarint([]byte{formatVersion}, l.bottom.tables[len(l.bottom.tables)-1].number)
	appendRun := func(tables []*table, rowBytes, rowCount int) {
		for _, value := range []int{rowBytes, rowCount, 0, len(tables)} {
			content = codec.AppendUvarint(content, value)
		}
		for _, listed := range tables {
			content = codec.AppendBytes(codec.AppendBytes(codec.AppendUvarint(content, listed.number), listed.keys.Start), listed.keys.End)
		}
	}
	for tierIndex := range len(engine.Inventory{}.Tiers) {
		var runs []*run
		if tierIndex < len(l.tiers) {
			runs = l.tiers[tierIndex]
		}
		content = codec.AppendBytes(content, "") // The cursor.
		appendRun(nil, 0, 0)                     // The incoming run.
		content = codec.AppendUvarint(content, len(runs))
		for _, complete := range runs {
			// A run's size includes what the sweep has consumed.
			rowCount := l.keyCount / len(l.owners) * len(complete.residues)
			appendRun(complete.tables, rowCount*(complete.tables[0].rowBytes/complete.tables[0].rowCount), rowCount)
		}
	}
	appendRun(l.bottom.tables, 0, 0)
	return binary.LittleEndian.AppendUint64(content, xxhash.Sum64(content))
}
