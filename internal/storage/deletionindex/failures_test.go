package deletionindex

import (
	"context"
	"io"
	"io/fs"
	"math/rand/v2"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/objectstore"
)

func TestOnlyASuccessOfTheSameTaskEndsASeriesOfFailures(t *testing.T) {
	failing := task{taskJob, versionRange{First: 1, Last: 10}}
	for succeeding, expectedCount := range map[task]int{{taskJob, versionRange{First: 1, Last: 20}}: 0, {taskJob, versionRange{First: 11, Last: 20}}: 1, {kind: taskScheduling}: 1} {
		synctest.Test(t, func(t *testing.T) {
			x := newTestIndex(nil, openLocation(t, t.TempDir()))
			for range 4 {
				x.recordResult(succeeding, nil)
				time.Sleep(alarmPolls / 2 * x.options.PollInterval)
				x.recordResult(failing, io.EOF)
			}
			require.Len(t, x.ListAlarms(), expectedCount)
		})
	}
}

type unreadableBucket struct{ objectstore.Bucket }

func (unreadableBucket) ReadObject(context.Context, string, int64, int64, io.Writer) error {
	return &fs.PathError{Op: "read", Err: syscall.EIO}
}

func TestUnreadableRunIsVerifiedAndReported(t *testing.T) {
	_, built, _ := buildIndex(t, rand.New(rand.NewPCG(2, 0)))
	oldest := waitUntilIdle(t, built)[0]
	for _, isShared := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			x := newTestIndex(nil, Location{Bucket: unreadableBucket{}})
			x.options.IsShared = isShared
			for range 4 {
				time.Sleep(alarmPolls / 2 * x.options.PollInterval)
				_, err := x.findPredecessor(t.Context(), oldest, entry{})
				require.ErrorIs(t, err, syscall.EIO)
			}
			require.Len(t, x.ListAlarms(), 1)
			_, isSuspect := x.suspects.Load(oldest.versionRange)
			require.Equal(t, !isShared, isSuspect)
		})
	}
}
