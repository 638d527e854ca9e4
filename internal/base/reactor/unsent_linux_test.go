package reactor

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestKernelHoldsLittleForAPeerThatDoesNotRead(t *testing.T) {
	accepted, _ := openSocketPair(t, nil)
	require.NoError(t, accepted.LimitUnsentBytes(32<<10))
	require.NoError(t, accepted.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
	sentBytes, err := accepted.Write(make([]byte, 16<<20))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.Less(t, sentBytes, 1<<20)
}
