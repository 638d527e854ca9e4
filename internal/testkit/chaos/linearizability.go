package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/ledger"
)

// partitionTimeout bounds Porcupine's search in one group. Reaching it fails the check.
const partitionTimeout = time.Minute

// modelState is the content of a group after the write with version.
type modelState struct {
	version ledger.Version
	entries groupState
}

// modelStep is an operation with a known effect.
type modelStep struct {
	*operation
	// committedID is zero for a read or a refusal.
	committedID ledger.TransactionID
	// previousVersion is that of the group's preceding committed write. Versions
	// must give the order of writes, so the search has only reads and refusals to place.
	previousVersion ledger.Version
}

func applyWrites(state groupState, source *operation, id ledger.TransactionID) groupState {
	for _, next := range source.Writes {
		state[next.KeyIndex] = entry{Writer: source.Number, ID: id}
		if next.Delete {
			state[next.KeyIndex] = entry{}
		}
	}
	return state
}

// findFailedCondition returns the index of the first condition that does not hold, or -1.
func findFailedCondition(state groupState, conditions []condition) int {
	return slices.IndexFunc(conditions, func(next condition) bool {
		switch actual := state[next.KeyIndex]; next.Kind {
		case conditionValue:
			return actual.Writer != next.Expected.Writer
		case conditionID:
			return actual.ID != next.Expected.ID
		case conditionPrefixExists, conditionPrefixAbsent:
			return (state != groupState{}) != (next.Kind == conditionPrefixExists)
		default:
			return (actual.Writer != 0) != (next.Kind == conditionExists)
		}
	})
}

func findWrongKey(state groupState, read *operation) (keyIndex int, found bool) {
	for _, keyIndex := range read.ReadKeys {
		if read.Entries[keyIndex] != state[keyIndex] {
			return keyIndex, true
		}
	}
	return 0, false
}

func applyStep(state modelState, step modelStep) (isLegal bool, next modelState) {
	switch {
	case !step.isWrite():
		_, isWrong := findWrongKey(state.entries, step.operation)
		return !isWrong, state
	case step.committedID.IsZero():
		return findFailedCondition(state.entries, step.Conditions) == step.ConditionIndex, state
	default:
		return state.version == step.previousVersion && findFailedCondition(state.entries, step.Conditions) < 0,
			modelState{step.committedID.Version, applyWrites(state.entries, step.operation, step.committedID)}
	}
}

var groupModel = porcupine.Model{
	Init: func() any { return modelState{} },
	Step: func(state, input, _ any) (bool, any) { return applyStep(state.(modelState), input.(modelStep)) },
	DescribeOperation: func(input, _ any) string {
		step := input.(modelStep)
		if step.isWrite() {
			return fmt.Sprintf("%d: if %v write %v: %s %s", step.Number, step.Conditions, step.Writes, step.Outcome, step.committedID)
		}
		return fmt.Sprintf("%d: read %v: %v", step.Number, step.ReadKeys, step.Entries)
	},
	DescribeState: func(state any) string { return fmt.Sprint(state.(modelState).entries) },
}

// buildPartitions returns the linearizable operations of each group. The ledger
// decides an unknown write: it is omitted, or it took effect at any time after its call.
func (h *historyChecker) buildPartitions() map[int][]porcupine.Operation {
	var steps []modelStep
	var endTime time.Duration
	for _, next := range h.Operations {
		endTime = max(endTime, next.ReturnTime)
		step := modelStep{operation: next}
		if next.Outcome == outcomeUnknown {
			step.committedID = h.ledgerIDs[next.Number]
		} else if next.isWrite() {
			step.committedID = next.ID
		}
		if !next.IsSession && (next.isFinal() || !step.committedID.IsZero()) {
			steps = append(steps, step)
		}
	}
	slices.SortStableFunc(steps, func(a, b modelStep) int { return cmp.Compare(a.committedID.Version, b.committedID.Version) })

	partitions, lastVersions := map[int][]porcupine.Operation{}, map[int]ledger.Version{}
	for _, step := range steps {
		step.previousVersion, lastVersions[step.Group] = lastVersions[step.Group], step.committedID.Version
		converted := porcupine.Operation{ClientId: step.ClientIndex, Input: step, Call: int64(step.CallTime), Return: int64(step.ReturnTime)}
		if step.Outcome == outcomeUnknown {
			converted.Return = int64(endTime)
		}
		partitions[step.Group] = append(partitions[step.Group], converted)
	}
	return partitions
}

// checkLinearizability writes the visualization of a failed group into outputDirectory.
func (h *historyChecker) checkLinearizability(ctx context.Context, outputDirectory string, timeout time.Duration) error {
	partitions := h.buildPartitions()
	checks, groupContext := errgroup.WithContext(ctx)
	checks.SetLimit(runtime.GOMAXPROCS(0))
	for _, group := range slices.Sorted(maps.Keys(partitions)) {
		checks.Go(func() error {
			if groupContext.Err() != nil {
				return ctx.Err()
			}
			return checkPartition(group, partitions[group], outputDirectory, timeout)
		})
	}
	return errors.Join(checks.Wait(), h.checkRealTimeOrder())
}

func checkPartition(group int, operations []porcupine.Operation, outputDirectory string, timeout time.Duration) error {
	result := porcupine.CheckOperationsTimeout(groupModel, operations, timeout)
	if result == porcupine.Ok {
		return nil
	}
	verdict := "are not linearizable"
	if result == porcupine.Unknown {
		verdict = fmt.Sprintf("could not be checked within the timeout of %s", timeout)
	}
	_, details := porcupine.CheckOperationsVerbose(groupModel, operations, timeout)
	path := filepath.Join(outputDirectory, fmt.Sprintf("linearizability-%06d.html", group))
	return errors.Join(fmt.Errorf("the %d operations on %s %s; see %s", len(operations), formatGroupPrefix(group), verdict, path),
		porcupine.VisualizePath(groupModel, details, path))
}
