package ledger

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
)

const checksumBytes = 4

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// appendChecksum appends the CRC-32C of buffer[start:].
func appendChecksum(buffer []byte, start int) []byte {
	return binary.LittleEndian.AppendUint32(buffer, crc32.Checksum(buffer[start:], castagnoliTable))
}

// verifyChecksum checks a section that ends with the CRC-32C of its other bytes.
func verifyChecksum(sectionName string, section []byte) error {
	end := len(section) - checksumBytes
	if stored, computed := binary.LittleEndian.Uint32(section[end:]), crc32.Checksum(section[:end], castagnoliTable); stored != computed {
		return fmt.Errorf("%w: %s checksum is %08x, computed %08x", ErrCorrupt, sectionName, stored, computed)
	}
	return nil
}

func verifyFixedSection(sectionName string, buffer []byte, sizeBytes int) error {
	if len(buffer) < sizeBytes {
		return fmt.Errorf("%w: %s has %d of %d bytes", ErrTruncated, sectionName, len(buffer), sizeBytes)
	}
	return verifyChecksum(sectionName, buffer[:sizeBytes])
}
