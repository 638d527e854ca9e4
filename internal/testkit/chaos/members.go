package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

const memberRetryDelay = 50 * time.Millisecond

// memberCycle adds one more node, waits for its promotion, makes it the leader
// and removes it, again and again while the faults hit the other nodes.
//
// With an odd number of those, one more voter changes neither how many of them
// a majority needs nor how many may lose their disks.
type memberCycle struct {
	cluster        *localcluster.Cluster
	completedCount int
	failure        error
}

// runCycles completes the cycle that is in progress when stop ends.
func (m *memberCycle) runCycles(ctx, stop context.Context) {
	admin, err := client.New(m.cluster.GetClientOptions())
	if m.failure = err; err != nil {
		return
	}
	defer admin.Close()
	for m.failure == nil && stop.Err() == nil {
		if m.failure = m.runCycle(ctx, admin); m.failure == nil {
			m.completedCount++
		}
	}
}

func (m *memberCycle) runCycle(ctx context.Context, admin *client.Client) (err error) {
	node, err := m.cluster.CreateNode()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, node.Discard()) }()
	requireMember := func(ctx context.Context, asVoter bool) error {
		list, err := admin.ListMembers(ctx)
		if err == nil && !slices.ContainsFunc(list.Members, func(member ledger.Node) bool { return member.ID == node.ID && (!asVoter || !member.IsLearner) }) {
			err = fmt.Errorf("the members are %+v", list.Members)
		}
		return err
	}
	for _, step := range []struct {
		name string
		run  func(context.Context) error
	}{
		{"addition", func(ctx context.Context) error {
			// An attempt whose outcome was unknown may have added it.
			if err := m.cluster.RequestAddition(ctx, node, 0); err != nil && requireMember(ctx, false) != nil {
				return err
			}
			return node.Start()
		}},
		{"promotion", func(ctx context.Context) error { return requireMember(ctx, true) }},
		{"leadership", func(ctx context.Context) error {
			_, err := admin.TransferLeadership(ctx, node.ID)
			return err
		}},
		{"removal", func(ctx context.Context) error {
			_, err := admin.RemoveMember(ctx, node.ID)
			return err
		}},
		{"report of its removal", func(ctx context.Context) error {
			status, err := node.GetStatus(ctx)
			if err == nil && status.Role != "removed" {
				err = fmt.Errorf("its role is %s", status.Role)
			}
			return err
		}},
	} {
		if err := repeatUntilSuccess(ctx, step.run); err != nil {
			return fmt.Errorf("node %d: %s: %w", node.ID, step.name, err)
		}
	}
	return errors.Join(node.Kill(), os.RemoveAll(node.DataDirectory))
}

func repeatUntilSuccess(ctx context.Context, run func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	for {
		if err := run(ctx); err == nil || !timing.SleepContext(ctx, memberRetryDelay) {
			return err
		}
	}
}

func (r *run) addMemberCheck() {
	if r.members != nil {
		r.result.addCheck("membership changes complete", r.members.failure,
			fmt.Sprintf("%d nodes were added, promoted, made the leader and removed", r.members.completedCount))
	}
}
