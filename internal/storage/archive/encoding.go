package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"hubbard.example/ledgerkv/internal/base/iofault"
	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/storage/chunkzip"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

// A chunk, a tail or an increment has one name, compressed or not. Digests,
// attestations and comparisons all apply to its content: the uncompressed bytes.

// indexReadBytes holds the index of a chunk of the default size.
const indexReadBytes = 12 << 10

type objectEncoding struct {
	objectName string
	// index is nil for an uncompressed object.
	index *chunkzip.Index
	// firstBlockErr is set if the first block is unreadable. The object is then read as an uncompressed one.
	firstBlockErr error
}

// shouldCompress applies to a new object whose records start at version first. Compression is a part of layout 2.
func (a *Archive) shouldCompress(first ledger.Version) bool {
	return first >= FirstRangeVersion && a.writesRanges.Load()
}

func markCorruptAsDamage(objectName string, err error) error {
	if errors.Is(err, chunkzip.ErrCorrupt) {
		return fmt.Errorf("%w: object %q differs: %w", ErrDamaged, objectName, err)
	}
	return err
}

func (a *Archive) readEncoding(ctx context.Context, objectName string) (objectEncoding, error) {
	encoding, prefix := objectEncoding{objectName: objectName}, new(bytes.Buffer)
	readErr := a.Bucket.ReadObject(ctx, objectName, 0, indexReadBytes, prefix)
	if readErr != nil && !isConfirmedUnreadable(readErr) {
		return encoding, readErr
	}
	if prefix.Len() == 0 {
		encoding.firstBlockErr = readErr
	}
	if !chunkzip.IsCompressed(prefix.Bytes()) {
		return encoding, nil
	}
	indexBytes, err := chunkzip.ParseIndexSize(prefix.Bytes())
	if readErr != nil && (err != nil || indexBytes > prefix.Len()) {
		return encoding, readErr
	}
	if err == nil && indexBytes > indexReadBytes && prefix.Len() == indexReadBytes {
		err = a.Bucket.ReadObject(ctx, objectName, indexReadBytes, int64(indexBytes-indexReadBytes), prefix)
	}
	if err == nil {
		encoding.index, err = chunkzip.ParseIndex(prefix.Bytes())
	}
	return encoding, markCorruptAsDamage(objectName, err)
}

func (a *Archive) readChunkEncoding(ctx context.Context, name ledger.ChunkName) (encoding objectEncoding, err error) {
	err = a.UseChunkObject(name, func(objectName string) (err error) {
		encoding, err = a.readEncoding(ctx, objectName)
		return err
	})
	return encoding, err
}

// DeclaresContent reports whether a chunk's object is compressed, has the size that
// its index gives, and declares the expected content. It reads no segment.
func (a *Archive) DeclaresContent(ctx context.Context, name ledger.ChunkName, expected objectstore.Digest) (bool, error) {
	stored, err := a.FindChunk(ctx, name)
	if err != nil {
		return false, IgnoreDamage(MarkMissingAsDamage(err))
	}
	encoding, err := a.readEncoding(ctx, stored.ObjectName)
	index := encoding.index
	return index != nil && index.GetObjectSize() == stored.SizeBytes && index.ContentBytes == expected.SizeBytes && index.ContentSHA256 == expected.SHA256, IgnoreDamage(err)
}

// copyContent fails with ErrDamaged if an object is malformed, or has more than maxBytes of content. throttle receives the stored bytes.
func (a *Archive) copyContent(ctx context.Context, objectName string, maxBytes int64, output io.Writer, throttle pacing.Throttle) error {
	remainingBytes := maxBytes
	checkLimit := pacing.Throttle(func(bytes int) error {
		if remainingBytes -= int64(bytes); remainingBytes < 0 {
			return fmt.Errorf("%w: object %q differs: it holds more than %d bytes", ErrDamaged, objectName, maxBytes)
		}
		return nil
	})
	decompressor := chunkzip.NewDecompressor(io.MultiWriter(checkLimit, output))
	err := a.Bucket.ReadObject(ctx, objectName, 0, objectstore.ToEnd, io.MultiWriter(throttle, decompressor))
	if err == nil {
		err = decompressor.Close()
	}
	return markCorruptAsDamage(objectName, err)
}

// CopyVerifiedContent is CopyVerifiedObject for an object that may be compressed.
func (a *Archive) CopyVerifiedContent(ctx context.Context, objectName string, expected objectstore.Digest, output io.Writer, throttle pacing.Throttle) error {
	content := objectstore.NewDigestWriter()
	if err := a.copyContent(ctx, objectName, expected.SizeBytes, io.MultiWriter(content, output), throttle); err != nil {
		return MarkMissingAsDamage(err)
	}
	return CompareDigests(objectName, content.GetDigest(), expected)
}

func CompareDigests(objectName string, actual, expected objectstore.Digest) error {
	if actual != expected {
		return fmt.Errorf("%w: object %q differs: read %s, expected %s", ErrDamaged, objectName, actual, expected)
	}
	return nil
}

// SalvageContent returns content from offset, with zeros in place of each unreadable block
// and of each segment that does not decompress, and the first error.
func SalvageContent(content *io.SectionReader, offset int64) (salvaged []byte, firstErr error) {
	const maxDamagedBytes = 1024 * SegmentBytes
	for damagedBytes := 0; offset < content.Size() && damagedBytes < maxDamagedBytes; {
		part := make([]byte, min(SegmentBytes-offset%SegmentBytes, content.Size()-offset))
		count, err := content.ReadAt(part, offset)
		isUnreadable := errors.Is(err, objectstore.ErrUnreadable)
		if isUnreadable {
			part = part[:min(len(part), count+iofault.BlockBytes-int((offset+int64(count))%iofault.BlockBytes))]
		}
		if isUnreadable || errors.Is(err, chunkzip.ErrCorrupt) {
			firstErr, damagedBytes = cmp.Or(firstErr, err), damagedBytes+len(part)-count
		} else if count < len(part) {
			return append(salvaged, part[:count]...), err
		}
		salvaged, offset = append(salvaged, part...), offset+int64(len(part))
	}
	return salvaged, firstErr
}
