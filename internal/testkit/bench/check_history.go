package bench

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/ledger"
)

// checkHistory checks that every answer fits one serial execution: the
// committed transactions in version order. The terminals have already checked
// that versions respect real time, so together this shows linearizability.
func checkHistory(recorded *history) error {
	var group errgroup.Group
	group.Go(func() error { return checkIDs(recorded) })
	model := buildModel(recorded)
	modelErr := cmp.Or(model.checkConditions(), model.checkRefusals(), model.checkObservations())
	return cmp.Or(group.Wait(), modelErr)
}

// checkIDs checks that no version is acknowledged twice and that terms never decrease.
func checkIDs(recorded *history) error {
	var ids []ledger.TransactionID
	for committed := range iterateCommitted(recorded.sessions) {
		ids = append(ids, committed.id)
	}
	slices.SortFunc(ids, func(a, b ledger.TransactionID) int { return cmp.Compare(a.Version, b.Version) })
	for index := 1; index < len(ids); index++ {
		switch previous, id := ids[index-1], ids[index]; {
		case id.Version == previous.Version:
			return newCheckError("two transactions were acknowledged with one version: %s and %s", previous, id)
		case id.Term < previous.Term:
			return newCheckError("the term decreases from transaction %s to %s", previous, id)
		}
	}
	return nil
}

// lastVersion follows every committed version.
const lastVersion ledger.Version = math.MaxUint64

// revision is a committed mutation.
type revision struct {
	version        ledger.Version
	writer         writerID
	expectedWriter writerID
	key            keyIndex
	isDelete       bool
}

func newRevision(committed recordedTransaction, change mutation) revision {
	return revision{
		key: change.key, version: committed.id.Version, writer: committed.writer,
		expectedWriter: change.expectedWriter, isDelete: change.amount == deletedAmount,
	}
}

// isConditionMet takes the visible writer of the preceding revision.
func (r revision) isConditionMet(current writerID) bool {
	return r.expectedWriter == anyWriter || r.expectedWriter == current
}

// getVisibleWriter returns the writer ID that a read sees after this revision.
func (r revision) getVisibleWriter() writerID {
	if r.isDelete {
		return 0
	}
	return r.writer
}

// model is the state of every indexed key at every version.
type model struct {
	recorded *history
	// revisions is ordered by key, then by version.
	revisions []revision
}

func buildModel(recorded *history) *model {
	built := &model{recorded: recorded}
	for committed := range iterateCommitted(recorded.sessions) {
		for _, change := range committed.mutations {
			built.revisions = append(built.revisions, newRevision(committed, change))
		}
	}
	slices.SortFunc(built.revisions, func(a, b revision) int { return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.version, b.version)) })
	return built
}

// getRevisionAt returns the zero revision if key is absent at version.
func (m *model) getRevisionAt(key keyIndex, version ledger.Version) revision {
	count := sort.Search(len(m.revisions), func(index int) bool {
		return m.revisions[index].key > key || m.revisions[index].key == key && m.revisions[index].version > version
	})
	switch {
	case count == 0 || m.revisions[count-1].key != key:
		return revision{writer: m.recorded.keys.initialWriter}
	case m.revisions[count-1].isDelete:
		return revision{}
	default:
		return m.revisions[count-1]
	}
}

// checkConditions checks that each committed condition held at its version.
func (m *model) checkConditions() error {
	for index, next := range m.revisions {
		current := m.recorded.keys.initialWriter
		if index > 0 && m.revisions[index-1].key == next.key {
			current = m.revisions[index-1].getVisibleWriter()
		}
		if !next.isConditionMet(current) {
			return newCheckError("%s required %s to hold %s, but it held %s", m.recorded.describeWriter(next.writer),
				m.recorded.keys.formatKey(next.key), m.recorded.describeWriter(next.expectedWriter), m.recorded.describeWriter(current))
		}
	}
	return nil
}

// checkRefusals checks that each refused transaction has a condition that was
// false before its terminal's next commit. A replaced value never returns, but
// absence does, so the refusal of a condition on absence is accepted.
func (m *model) checkRefusals() error {
	for _, source := range m.recorded.sessions {
		latestVersion := lastVersion
		for index, record := range slices.Backward(source.transactions) {
			if record.version != 0 {
				latestVersion = record.version - 1
				continue
			}
			refused := source.getTransaction(index)
			if !slices.ContainsFunc(refused.mutations, func(change mutation) bool {
				return change.expectedWriter == 0 ||
					change.expectedWriter != anyWriter && change.expectedWriter != m.getRevisionAt(change.key, latestVersion).writer
			}) {
				return newCheckError("%s, which writes %s, was refused although its conditions held",
					refused.writer, m.recorded.keys.formatKey(refused.mutations[0].key))
			}
		}
	}
	return nil
}

// checkObservations checks that each read shows exactly the state at its read_at.
func (m *model) checkObservations() error {
	for _, source := range m.recorded.sessions {
		for _, actual := range source.observations {
			if err := m.checkObservation(actual, m.getRevisionAt(actual.key, actual.readAt)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (m *model) checkObservation(actual observation, expected revision) error {
	if actual.writer != expected.writer || actual.version != expected.version && expected.writer != datasetWriter {
		return newCheckError("a read of %s at version %d shows %s with version %d, expected %s",
			m.recorded.keys.formatKey(actual.key), actual.readAt, m.recorded.describeWriter(actual.writer), actual.version,
			m.recorded.describeWriter(expected.writer))
	}
	return nil
}
