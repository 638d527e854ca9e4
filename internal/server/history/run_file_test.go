package history

import (
	"context"
	"errors"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/blocking"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
)

type stallingFile struct {
	*os.File
	waitForDisk func(operation string)
}

func (f stallingFile) ReadAt(content []byte, offset int64) (int, error) {
	f.waitForDisk("read")
	return f.File.ReadAt(content, offset)
}

func (f stallingFile) WriteAt(content []byte, offset int64) (int, error) {
	f.waitForDisk("write")
	return f.File.WriteAt(content, offset)
}

func (f stallingFile) Close() error {
	f.waitForDisk("close")
	return f.File.Close()
}

func TestScanEndsAtItsTimeoutWhileItsFileStalls(t *testing.T) {
	for _, stalledOperation := range []string{"create", "write", "read", "close"} {
		synctest.Test(t, func(t *testing.T) {
			r, gate, resumed := newModelReplica(), blocking.NewGate(4), make(chan struct{})
			r.commitKeys("key-%03d", 500, []byte("old"))
			earlier := r.copyState()
			r.commitKeys("key-%03d", 500, []byte("new"))
			limits := DefaultScanLimits
			limits.IndexMemoryBytes = 8 << 10
			scanner := r.newScanner(t, limits)
			waitForDisk := func(operation string) {
				if operation == stalledOperation {
					<-resumed
				}
			}
			scanner.budget.options.CreateFile = func() (TemporaryFile, error) {
				waitForDisk("create")
				file, err := os.CreateTemp(t.TempDir(), "")
				return stallingFile{file, waitForDisk}, err
			}
			readPage := func() (transaction.Page, error) {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				return scanner.ScanItems(ctx, Replica{State: r, OpenSource: r.openSource, CallDisk: func(call func() error) error {
					err := gate.Run(ctx, func(*blocking.Call) error { return call() }, nil)
					if errors.Is(err, blocking.ErrAbandoned) {
						return cluster.ErrTimeout
					}
					return err
				}}, transaction.ScanRange{Limit: 1000, MaxBytes: 1 << 20}, earlier.id, time.Now().Add(time.Hour))
			}
			if _, err := readPage(); stalledOperation == "close" {
				require.NoError(t, err)
				scanner.ExpireSessions(time.Now().Add(time.Hour))
			} else {
				require.ErrorIs(t, err, cluster.ErrTimeout, stalledOperation)
			}
			close(resumed)
			synctest.Wait()
			page, err := readPage()
			require.NoError(t, err)
			require.Equal(t, earlier.listItems(""), page.Items, stalledOperation)
		})
	}
}
