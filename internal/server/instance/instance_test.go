package instance

import (
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/stage"
)

func TestWorkersAreAnsweredAfterTheLoopHasEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		current, answerCount := &Instance{requests: stage.NewMailbox[stage.Event]()}, 0
		var workers sync.WaitGroup
		workers.Go(func() {
			for ; answerCount < 3; answerCount++ {
				answered := make(chan struct{})
				if current.PostRequest(stage.NewEvent(func() { close(answered) })) != nil {
					return
				}
				<-answered
			}
		})
		current.WaitForWorkers(&workers)
		require.Equal(t, 3, answerCount)
	})
}
