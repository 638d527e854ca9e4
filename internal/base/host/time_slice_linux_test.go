package host

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestTimeSliceIsShortenedAndNicenessIsKept(t *testing.T) {
	before, err := unix.SchedGetAttr(0, 0)
	if err != nil || before.Runtime == 0 || before.Policy != unix.SCHED_NORMAL {
		t.Skip("custom time slices need Linux 6.12 and the default scheduling policy")
	}
	defer shortenTimeSlices(0)
	shortenTimeSlices(serverTimeSlice)
	after, err := unix.SchedGetAttr(unix.Getpid(), 0)
	require.NoError(t, err)
	require.EqualValues(t, serverTimeSlice, after.Runtime)
	require.Equal(t, before.Nice, after.Nice)
}
