package fingerprint

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/internal/base/keyedhash"
)

// A fingerprint file holds one Set: a random salt, a header record, and one record per segment. A record is its
// size and its content under AES-GCM, with its index as the nonce. The header has the prefixes and the segment count.
//
// The file's key is derived from the node's secret, the salt and the hash of the table. A file therefore decrypts only
// if this node wrote it for a table with the same rows, and it discloses no fingerprint, from which the hash key would follow.
const (
	// formatName is part of every key. It must change with the layout of a file or a segment, and with the hash function.
	formatName = "ledgerkv fingerprints 1"

	saltBytes      = 16
	sizeFieldBytes = 4
	// maxRecordBytes exceeds a segment with the longest headers and keys.
	maxRecordBytes = 1 << 20
)

func deriveKey(secret []byte, purpose string, context []byte) [16]byte {
	mac := hmac.New(sha256.New, secret)
	mac.Write(append(codec.AppendBytes([]byte(formatName), purpose), context...))
	return [16]byte(mac.Sum(nil))
}

// recordCipher writes or reads the records of one file, in order.
type recordCipher struct {
	mode        cipher.AEAD
	recordCount uint64
	buffer      []byte
}

func newRecordCipher(secret, salt, tableHash []byte) (*recordCipher, error) {
	key := deriveKey(secret, "file", slices.Concat(salt, tableHash))
	block, err := aes.NewCipher(key[:])
	if err != nil {
		return nil, err
	}
	mode, err := cipher.NewGCM(block)
	return &recordCipher{mode: mode}, err
}

func (c *recordCipher) allocateNonce() []byte {
	c.recordCount++
	return binary.LittleEndian.AppendUint64(make([]byte, 4, 12), c.recordCount)
}

func (c *recordCipher) writeRecord(output io.Writer, content []byte) error {
	c.buffer = binary.LittleEndian.AppendUint32(c.buffer[:0], uint32(len(content)+c.mode.Overhead()))
	c.buffer = c.mode.Seal(c.buffer, c.allocateNonce(), content, nil)
	_, err := output.Write(c.buffer)
	return err
}

// readRecord returns a decoder of authenticated content, which is valid until the next call.
func (c *recordCipher) readRecord(input io.Reader) (codec.Decoder, error) {
	var sizeField [sizeFieldBytes]byte
	if _, err := io.ReadFull(input, sizeField[:]); err != nil {
		return codec.Decoder{}, err
	}
	sizeBytes := binary.LittleEndian.Uint32(sizeField[:])
	if sizeBytes > maxRecordBytes {
		return codec.Decoder{}, fmt.Errorf("record has %d bytes, expected at most %d", sizeBytes, maxRecordBytes)
	}
	c.buffer = slices.Grow(c.buffer[:0], int(sizeBytes))[:sizeBytes]
	if _, err := io.ReadFull(input, c.buffer); err != nil {
		return codec.Decoder{}, err
	}
	content, err := c.mode.Open(c.buffer[:0], c.allocateNonce(), c.buffer, nil)
	return codec.NewDecoder(content), err
}

func encodeSet(output io.Writer, set *Set, secret, tableHash []byte) error {
	salt := make([]byte, saltBytes)
	_, _ = rand.Read(salt) // It never fails.
	records, err := newRecordCipher(secret, salt, tableHash)
	if err != nil {
		return err
	}
	if _, err := output.Write(salt); err != nil {
		return err
	}
	content := codec.AppendUvarint(codec.AppendUvarint(nil, len(set.segments)), len(set.prefixes))
	for _, prefix := range set.prefixes {
		content = codec.AppendBytes(content, prefix)
	}
	err = records.writeRecord(output, content)
	for index := 0; index < len(set.segments) && err == nil; index++ {
		content = set.segments[index].appendEncoding(content[:0])
		err = records.writeRecord(output, content)
	}
	return err
}

func (s *segment) appendEncoding(buffer []byte) []byte {
	buffer = codec.AppendUvarint(codec.AppendBytes(codec.AppendBytes(buffer, s.firstKey), s.lastKey), len(s.starts))
	for _, start := range s.starts {
		buffer = binary.LittleEndian.AppendUint32(buffer, start)
	}
	return append(buffer, s.entries...)
}

// decodeSet fails unless input is a whole file that encodeSet wrote with the same secret and tableHash.
func decodeSet(input io.Reader, key *keyedhash.Key, secret, tableHash []byte) (*Set, error) {
	salt := make([]byte, saltBytes)
	if _, err := io.ReadFull(input, salt); err != nil {
		return nil, err
	}
	records, err := newRecordCipher(secret, salt, tableHash)
	if err != nil {
		return nil, err
	}
	header, err := records.readRecord(input)
	if err != nil {
		return nil, err
	}
	set, segmentCount := &Set{key: key}, header.ReadUvarint()
	for range header.ReadCount(1) {
		set.prefixes = append(set.prefixes, bytes.Clone(header.ReadBytes()))
	}
	if err := header.Finish(); err != nil {
		return nil, err
	}
	for range segmentCount {
		record, err := records.readRecord(input)
		if err != nil {
			return nil, err
		}
		if set.appendSegment(decodeSegment(&record)); record.Finish() != nil {
			return nil, record.Finish()
		}
	}
	return set, nil
}

func decodeSegment(record *codec.Decoder) segment {
	part := segment{firstKey: bytes.Clone(record.ReadBytes()), lastKey: bytes.Clone(record.ReadBytes()), starts: make([]uint32, record.ReadCount(4))}
	if _, err := binary.Decode(record.ReadFixed(4*len(part.starts)), binary.LittleEndian, part.starts); err != nil {
		record.Fail("bucket starts: %v", err)
	}
	part.entries = bytes.Clone(record.ReadRemainder())
	return part
}
