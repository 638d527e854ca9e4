package ledger

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math"

	"hubbard.example/ledgerkv/internal/base/codec"
)

const (
	headerMagic = "LKVCHUNK"
	// chunkFormatVersion covers the header, the frames and the footer, which are equal in all cluster versions.
	chunkFormatVersion = 1
	// headerPreambleBytes covers the magic, the format version and their
	// checksum. Every format version keeps this preamble, so that a newer
	// format is distinguished from a damaged version field.
	headerPreambleBytes = len(headerMagic) + 4 + checksumBytes
	// headerFixedBytes adds the ledger ID, first version, previous term and previous time.
	headerFixedBytes = headerPreambleBytes + ledgerIDBytes + 3*8

	// MaxChunkHeaderBytes bounds the size of a chunk header.
	MaxChunkHeaderBytes = headerFixedBytes + 64*len(Hash{}) + checksumBytes
)

// ErrForeignLedger reports an intact chunk header with another ledger's ID.
var ErrForeignLedger = errors.New("chunk of another ledger")

// ChunkHeader is the state of the ledger before a chunk's first record. The
// zero value is the header of the first chunk. Headers can be compared with ==.
type ChunkHeader struct {
	PreviousTerm Term
	PreviousTime Timestamp
	// Tree covers every earlier record, so its root identifies the predecessor.
	Tree Tree
}

// GetFirstVersion returns the version of the chunk's first record.
func (h *ChunkHeader) GetFirstVersion() Version {
	return h.Tree.size + 1
}

// GetPreviousID returns the ID of the record before the chunk; zero for the first chunk.
func (h *ChunkHeader) GetPreviousID() TransactionID {
	return TransactionID{Term: h.PreviousTerm, Version: h.Tree.size}
}

// GetChunkHeaderSize returns the size of the header of the chunk that starts at first.
func GetChunkHeaderSize(first Version) int {
	return headerFixedBytes + getTreeEncodingSize(first-1) + checksumBytes
}

// AppendEncoding appends the header's bytes. genesis must be valid.
func (h *ChunkHeader) AppendEncoding(buffer []byte, genesis *Genesis) []byte {
	start, genesis := len(buffer), genesis.GetGenesisAt(h.GetFirstVersion())
	buffer = binary.LittleEndian.AppendUint32(append(buffer, headerMagic...), chunkFormatVersion)
	buffer, err := hex.AppendDecode(appendChecksum(buffer, start), []byte(genesis.LedgerID))
	if err != nil {
		panic(fmt.Sprintf("encode chunk header: ledger ID %q was not validated: %v", genesis.LedgerID, err))
	}
	start += headerPreambleBytes
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(h.GetFirstVersion()))
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(h.PreviousTerm))
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(h.PreviousTime))
	return appendChecksum(h.Tree.appendEncoding(buffer), start)
}

// ParseChunkHeader parses the header that starts buffer, and returns it with
// its ledger ID. An error wraps ErrTruncated, ErrCorrupt or ErrUnsupportedFormat.
func ParseChunkHeader(buffer []byte) (header ChunkHeader, ledgerID string, err error) {
	if err := checkHeaderPreamble(buffer); err != nil {
		return ChunkHeader{}, "", err
	}
	if len(buffer) < headerFixedBytes {
		return ChunkHeader{}, "", fmt.Errorf("%w: chunk header has %d of at least %d bytes", ErrTruncated, len(buffer), headerFixedBytes)
	}
	decoder := codec.NewDecoder(buffer[headerPreambleBytes:])
	ledgerID = hex.EncodeToString(decoder.ReadFixed(ledgerIDBytes))
	first := Version(decoder.ReadUint64())
	header.PreviousTerm, header.PreviousTime = Term(decoder.ReadUint64()), Timestamp(decoder.ReadUint64())
	if first == 0 || first > math.MaxInt64 {
		return ChunkHeader{}, "", fmt.Errorf("%w: first version is %d, expected 1 to %d", ErrCorrupt, first, int64(math.MaxInt64))
	}
	headerBytes := GetChunkHeaderSize(first)
	if len(buffer) < headerBytes {
		return ChunkHeader{}, "", fmt.Errorf("%w: chunk header has %d of %d bytes", ErrTruncated, len(buffer), headerBytes)
	}
	if err := verifyChecksum("chunk header", buffer[headerPreambleBytes:headerBytes]); err != nil {
		return ChunkHeader{}, "", err
	}
	header.Tree = decodeTree(first-1, buffer[headerFixedBytes:])
	return header, ledgerID, nil
}

// ParseChunkHeader parses the header that starts buffer and requires that it
// starts at first and names the ledger that wrote that version (else ErrForeignLedger).
func (g *Genesis) ParseChunkHeader(buffer []byte, first Version) (ChunkHeader, error) {
	header, ledgerID, err := ParseChunkHeader(buffer)
	switch expectedID := g.GetGenesisAt(first).LedgerID; {
	case err != nil:
		return ChunkHeader{}, err
	case ledgerID != expectedID:
		return ChunkHeader{}, fmt.Errorf("%w: ledger ID is %s, expected %s", ErrForeignLedger, ledgerID, expectedID)
	case header.GetFirstVersion() != first:
		return ChunkHeader{}, fmt.Errorf("%w: first version in the header is %d, expected %d", ErrCorrupt, header.GetFirstVersion(), first)
	case first == GenesisID.Version && header != ChunkHeader{}:
		return ChunkHeader{}, fmt.Errorf("%w: first chunk has previous term %d and time %d, expected 0",
			ErrCorrupt, header.PreviousTerm, header.PreviousTime)
	}
	return header, nil
}

// CompressedChunkMagic starts the compressed form in which an archive or a backup may store a chunk.
const CompressedChunkMagic = "LKVCHZIP"

func checkHeaderPreamble(buffer []byte) error {
	if len(buffer) < headerPreambleBytes {
		return fmt.Errorf("%w: chunk header has %d of at least %d bytes", ErrTruncated, len(buffer), headerFixedBytes)
	}
	if magic := buffer[:len(headerMagic)]; string(magic) == CompressedChunkMagic {
		return fmt.Errorf("%w: the file is a compressed object of an archive; \"ledgerkv audit extract\" restores the chunks", ErrCorrupt)
	} else if string(magic) != headerMagic {
		return fmt.Errorf("%w: chunk magic is %q, expected %q", ErrCorrupt, magic, headerMagic)
	}
	if err := verifyChecksum("chunk preamble", buffer[:headerPreambleBytes]); err != nil {
		return err
	}
	return checkFormatVersion(int(binary.LittleEndian.Uint32(buffer[len(headerMagic):])), chunkFormatVersion)
}
