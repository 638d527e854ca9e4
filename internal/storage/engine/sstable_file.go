package engine

import (
	"context"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable/block"
)

// sstableFile checks each block before Pebble does, whose error for a wrong checksum differs from that
// for a malformed block only in its text. Each read of Pebble is one block with its trailer, or the footer.
type sstableFile struct{ *tableFile }

func (f sstableFile) ReadAt(ctx context.Context, buffer []byte, offset int64) error {
	if err := f.tableFile.ReadAt(ctx, buffer, offset); err != nil {
		return err
	}
	return f.checkBlock(buffer, offset)
}

func (f sstableFile) NewReadHandle(objstorage.ReadBeforeSize) objstorage.ReadHandle {
	return &sstableReadHandle{readaheadHandle{file: f.tableFile}}
}

// checkBlock relies on sstableOptions, with which every release writes CRC-32C checksums.
func (f sstableFile) checkBlock(stored []byte, offset int64) error {
	if isFooter := offset+int64(len(stored)) == f.fileBytes; isFooter || len(stored) < block.TrailerLen {
		return nil
	}
	handle := block.Handle{Offset: uint64(offset), Length: uint64(len(stored) - block.TrailerLen)}
	if err := block.ValidateChecksum(block.ChecksumTypeCRC32c, stored, handle); err != nil {
		return &RejectedBlockError{err}
	}
	return nil
}

type sstableReadHandle struct{ readaheadHandle }

func (h *sstableReadHandle) ReadAt(ctx context.Context, buffer []byte, offset int64) error {
	if err := h.readaheadHandle.ReadAt(ctx, buffer, offset); err != nil {
		return err
	}
	return sstableFile{h.file}.checkBlock(buffer, offset)
}
