// Package rejoin keeps a node with an empty, old or damaged disk from breaking
// a vote or an acknowledgement that it has forgotten.
//
// A node that holds a SyncMarker for its disk restarts as in plain Raft. Any other
// node runs a RecoveryQuery, and takes no part in Raft until that completes. The recovery query
// gives it three values:
//
//  1. A new Incarnation, registered with its peers. Every Raft message carries
//     the sender's Incarnations, so whoever could complete a majority with a
//     forgotten promise first learns to discard that promise.
//  2. A term in which it casts no vote, at least that of any vote that counted.
//  3. A minimum vote position, at least every entry whose acknowledgement counted. It neither
//     campaigns with nor votes for a log below the minimum vote position. A LogPositionQuery lowers
//     a minimum vote position that no disk holds any more, and an operator's confirmation one that no reachable disk holds.
//
// It also gives the newest KnownMembership, and needs a quorum of each voter set in that.
//
// docs/reference/guarantees.md gives the argument.
package rejoin

import (
	"fmt"
	"maps"
	"slices"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

const metadataFormatVersion = 1

// Incarnation counts a node's starts without proof that its disk is current.
type Incarnation uint64

// Incarnations holds the highest known incarnation of each node.
type Incarnations map[ledger.NodeID]Incarnation

// IsRaisedBy reports whether other holds a later incarnation of any node.
func (i Incarnations) IsRaisedBy(other Incarnations) bool {
	for nodeID, incarnation := range other {
		if incarnation > i[nodeID] {
			return true
		}
	}
	return false
}

// Merge raises each incarnation to that in other and returns the raised nodes in order.
func (i Incarnations) Merge(other Incarnations) []ledger.NodeID {
	var raised []ledger.NodeID
	for nodeID, incarnation := range other {
		if incarnation > i[nodeID] {
			i[nodeID] = incarnation
			raised = append(raised, nodeID)
		}
	}
	slices.Sort(raised)
	return raised
}

// AppendEncoding appends the incarnations in node order.
func (i Incarnations) AppendEncoding(buffer []byte) []byte {
	buffer = codec.AppendUvarint(buffer, len(i))
	for _, nodeID := range slices.Sorted(maps.Keys(i)) {
		buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, nodeID), i[nodeID])
	}
	return buffer
}

// ReadIncarnations reads what AppendEncoding wrote.
func ReadIncarnations(decoder *codec.Decoder) Incarnations {
	incarnations := Incarnations{}
	for count := decoder.ReadCount(2); count > 0; count-- {
		nodeID := ledger.NodeID(decoder.ReadUvarint())
		incarnations[nodeID] = Incarnation(decoder.ReadUvarint())
	}
	return incarnations
}

// DiskState is what a node knows about its own disk.
type DiskState uint8

// The disk states.
const (
	// DiskNew is empty, on a node that has never joined the cluster.
	DiskNew DiskState = iota
	// DiskLost is known to lack something that the node may have promised.
	DiskLost
	// DiskIntact shows no loss. Without a sync marker it may still be an old copy.
	DiskIntact
)

// Metadata is the rejoin state that a node keeps in its WAL.
type Metadata struct {
	Disk DiskState
	// WriterID names the last start that could make promises from this disk.
	WriterID WriterID
	// Certified is the incarnation of the last recovery query that completed on this disk.
	// Unlike the number of an aborted recovery query, it is never used again.
	Certified          Incarnation
	MinVoteLogPosition cluster.LogPosition
	// MinVoteCoversLoss is set if the disk was known to lack data when it adopted MinVoteLogPosition.
	MinVoteCoversLoss bool
	Incarnations      Incarnations
	KnownMembership   KnownMembership
}

// IsMinVoteWaivable reports whether the node can have forgotten an acknowledgement only if its disk was replaced by an earlier copy.
// A minimum vote position stands only for the node's own acknowledgements, so an operator who rules that out may drop it.
func (m *Metadata) IsMinVoteWaivable(logEnd cluster.LogPosition) bool {
	if m.Disk != DiskIntact || m.WriterID == DroppedTailWriterID {
		return false
	}
	return logEnd.Compare(m.MinVoteLogPosition) >= 0 || !m.MinVoteCoversLoss && m.WriterID&waivableTagMask == waivableTag
}

// Encode returns the stored form.
func (m *Metadata) Encode() []byte {
	return m.appendFields([]byte{metadataFormatVersion})
}

// DecodeMetadata decodes the stored form. An empty WAL has none, which gives DiskNew.
func DecodeMetadata(encoding []byte) (Metadata, error) {
	if len(encoding) == 0 {
		return Metadata{Incarnations: Incarnations{}}, nil
	}
	decoder := codec.NewDecoder(encoding)
	if formatVersion := decoder.ReadUint8(); formatVersion != metadataFormatVersion {
		decoder.Fail("format version is %d, and this release reads %d", formatVersion, metadataFormatVersion)
	}
	metadata := readMetadata(&decoder)
	if err := decoder.Finish(); err != nil {
		return Metadata{}, fmt.Errorf("decode rejoin metadata: %w", err)
	}
	return metadata, nil
}

func (m *Metadata) appendFields(buffer []byte) []byte {
	buffer = codec.AppendUvarint(append(buffer, byte(m.Disk)), m.WriterID)
	buffer = codec.AppendUvarint(buffer, m.Certified)
	buffer = codec.AppendBool(AppendPosition(buffer, m.MinVoteLogPosition), m.MinVoteCoversLoss)
	return m.KnownMembership.AppendEncoding(m.Incarnations.AppendEncoding(buffer))
}

func readMetadata(decoder *codec.Decoder) Metadata {
	disk := DiskState(decoder.ReadUint8())
	if disk > DiskIntact {
		decoder.Fail("unknown disk state %d", disk)
	}
	return Metadata{
		Disk:               disk,
		WriterID:           WriterID(decoder.ReadUvarint()),
		Certified:          Incarnation(decoder.ReadUvarint()),
		MinVoteLogPosition: ReadPosition(decoder),
		MinVoteCoversLoss:  decoder.ReadBool(),
		Incarnations:       ReadIncarnations(decoder),
		KnownMembership:    ReadKnownMembership(decoder),
	}
}

// AppendPosition appends the term and the index.
func AppendPosition(buffer []byte, position cluster.LogPosition) []byte {
	return codec.AppendUvarint(codec.AppendUvarint(buffer, position.Term), position.Index)
}

// ReadPosition reads what AppendPosition wrote.
func ReadPosition(decoder *codec.Decoder) cluster.LogPosition {
	return cluster.LogPosition{Term: ledger.Term(decoder.ReadUvarint()), Index: cluster.LogIndex(decoder.ReadUvarint())}
}
