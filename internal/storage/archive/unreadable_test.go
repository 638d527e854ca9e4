package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/iofault"
	"hubbard.example/ledgerkv/internal/storage/chunkzip"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
)

// badRangeBucket has one object, whose bytes from badStart to badEnd are unreadable until recoveryTime, or always if that is zero.
type badRangeBucket struct {
	objectstore.Bucket
	content          []byte
	badStart, badEnd int64
	recoveryTime     time.Time
}

func (b *badRangeBucket) ReadObject(_ context.Context, _ string, offset, lengthBytes int64, output io.Writer) (failure error) {
	end := int64(len(b.content))
	if lengthBytes != objectstore.ToEnd {
		end = min(end, offset+lengthBytes)
	}
	if offset < b.badEnd && end > b.badStart && (b.recoveryTime.IsZero() || time.Now().Before(b.recoveryTime)) {
		end, failure = max(offset, b.badStart), objectstore.ErrUnreadable
	}
	if _, err := output.Write(b.content[offset:end]); err != nil {
		return err
	}
	return failure
}

func (b *badRangeBucket) salvageContent(t *testing.T) ([]byte, error) {
	return SalvageContent(New(ConfirmUnreadable(b), "ledger").OpenTail(t.Context(), Tail{ObjectName: "tail", SizeBytes: int64(len(b.content))}), 0)
}

func newRandomContent() []byte {
	content := make([]byte, 40*SegmentBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return content
}

func TestUnreadableBlocksCostOnlyTheirOwnBytes(t *testing.T) {
	content := newRandomContent()
	for _, blocks := range [][2]int64{{0, 1}, {1, 2}, {300, 301}, {15, 400}} {
		t.Run(fmt.Sprint(blocks), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				bucket := &badRangeBucket{content: content, badStart: blocks[0] * iofault.BlockBytes, badEnd: blocks[1] * iofault.BlockBytes}
				expected, startedAt := slices.Clone(content), time.Now()
				clear(expected[bucket.badStart:bucket.badEnd])
				actual, err := bucket.salvageContent(t)
				require.True(t, isConfirmedUnreadable(err), err)
				require.True(t, bytes.Equal(expected, actual), "readable bytes are lost")
				require.Less(t, time.Since(startedAt), 20*time.Second, "the retries on the simulated clock are unbounded")
			})
		})
	}
}

func TestUnreadableBlockCostsOneCompressedSegment(t *testing.T) {
	content, segments := newRandomContent(), new(bytes.Buffer)
	compressor := chunkzip.NewCompressor(segments)
	_, err := compressor.Write(content)
	require.NoError(t, err)
	index, err := compressor.FinishIndex(sha256.Sum256(content))
	require.NoError(t, err)
	for _, segmentIndex := range []int64{0, 20} {
		synctest.Test(t, func(t *testing.T) {
			badStart := segmentIndex*SegmentBytes + 2*iofault.BlockBytes
			bucket := &badRangeBucket{content: append(index.EncodeIndex(), segments.Bytes()...), badStart: badStart, badEnd: badStart + iofault.BlockBytes}
			expected := slices.Clone(content)
			clear(expected[segmentIndex*SegmentBytes:][:SegmentBytes])
			actual, err := bucket.salvageContent(t)
			require.True(t, isConfirmedUnreadable(err), err)
			require.True(t, bytes.Equal(expected, actual), "readable segments are lost")
		})
	}
}

func TestTransientReadErrorIsNoDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := &badRangeBucket{content: newRandomContent(), badStart: SegmentBytes, badEnd: 2 * SegmentBytes, recoveryTime: time.Now().Add(3 * time.Second)}
		var actual bytes.Buffer
		require.NoError(t, ConfirmUnreadable(bucket).ReadObject(t.Context(), "tail", 7, 3*SegmentBytes, &actual))
		require.True(t, bytes.Equal(bucket.content[7:][:3*SegmentBytes], actual.Bytes()), "the retry did not resume at the failed offset")
	})
}
