//go:build process

package tests

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/admin/restore"
	"hubbard.example/ledgerkv/internal/replication/membership"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

const modelStepCount = 30

var (
	firstModelSeed = flag.Uint64("first-seed", 1, "first seed of TestBackupModel")
	modelSeedCount = flag.Uint64("seed-count", 2, "number of seeds of TestBackupModel")
)

// modelWrite is an acknowledged transaction with one write.
type modelWrite struct {
	client.Write
	id ledger.TransactionID
}

// modelHistory is in the order of the ledger.
type modelHistory []modelWrite

func (h modelHistory) getLastVersion() ledger.Version {
	return h[len(h)-1].id.Version
}

func (h modelHistory) selectThrough(version ledger.Version) modelHistory {
	return slices.DeleteFunc(slices.Clone(h), func(write modelWrite) bool { return write.id.Version > version })
}

func (h modelHistory) computeState() map[string]modelWrite {
	state := map[string]modelWrite{}
	for _, write := range h {
		if state[write.Key] = write; write.Delete {
			delete(state, write.Key)
		}
	}
	return state
}

// matchesState reports whether kept is the state of h at the version that it names. The members write their declaration
// by themselves, so it may be any that readDeclarations has found.
func (m *backupModel) matchesState(h modelHistory, kept ledger.Parent) bool {
	var digest ledger.StateDigest
	for key, write := range h.selectThrough(kept.TransactionID.Version).computeState() {
		digest.AddHash(ledger.HashEntry([]byte(key), write.id.Version, write.Value))
	}
	m.readDeclarations()
	for hash := range m.declarationHashes {
		withDeclaration := digest
		if withDeclaration.AddHash(hash); withDeclaration.String() == kept.StateDigest {
			return true
		}
	}
	return digest.String() == kept.StateDigest
}

// readDeclarations adds those in the nodes' chunk files to declarationHashes.
func (m *backupModel) readDeclarations() {
	for _, node := range m.cluster.Nodes {
		paths, _ := filepath.Glob(filepath.Join(node.GetLedgerDirectory(), "*"))
		for _, path := range paths {
			name, isChunk := ledger.ParseChunkName(filepath.Base(path))
			// A node may prune or seal the file meanwhile.
			content, _ := os.ReadFile(path)
			if !isChunk || !bytes.Contains(content, []byte(membership.HeldVersionsKey)) {
				continue
			}
			var record ledger.Record
			frame, remainder, err := ledger.CutFrame(content[ledger.GetChunkHeaderSize(name.FirstVersion):])
			for ; err == nil && record.DecodeBody(frame[ledger.FrameHeaderBytes:]) == nil; frame, remainder, err = ledger.CutFrame(remainder) {
				if string(record.Principal) == membership.HeldVersionsPrincipal {
					m.declarationHashes[ledger.HashEntry(record.Writes[0].Key, record.ID.Version, record.Writes[0].Value)] = true
				}
			}
		}
	}
}

// backupModel applies random steps to real processes. The seed fixes the steps, but not the timing.
type backupModel struct {
	t       *testing.T
	ctx     context.Context
	random  *rand.Rand
	cluster *localcluster.Cluster
	history modelHistory
	// archiveLocation is empty for a cluster without an archive.
	archiveLocation string
	location        string
	// backedUp is the history at the last successful backup to location.
	backedUp modelHistory
	// isArchiveDamaged is set once pruned records may be unavailable.
	isArchiveDamaged bool
	// intactChunks holds the content that the chunks of each location had before any damage, by path.
	intactChunks map[string][]byte
	// issuedTerms holds the terms of every ledger so far, also an abandoned one.
	issuedTerms []ledger.Term
	// hasExtendedSteps adds repeated restores, restores during a backup and --skip-history, which change the sequence of a seed.
	hasExtendedSteps bool
	// declarationHashes has the entry hash of each value that membership.HeldVersionsKey has had.
	declarationHashes map[ledger.Hash]bool
}

func newBackupModel(t *testing.T, seed uint64) *backupModel {
	return &backupModel{
		t: t, ctx: newContext(t), random: rand.New(rand.NewPCG(seed, 0)), location: t.TempDir(), intactChunks: map[string][]byte{}, declarationHashes: map[ledger.Hash]bool{},
	}
}

// After any backup that succeeded, or with an archive that has no alarm, a restore gives the model's state.
func TestBackupModel(t *testing.T) {
	t.Parallel()
	for seed := *firstModelSeed; seed < *firstModelSeed+*modelSeedCount; seed++ {
		for suffix, hasExtendedSteps := range map[string]bool{"": false, "-extended": true} {
			t.Run(fmt.Sprint(seed)+suffix, func(t *testing.T) {
				t.Parallel()
				m := newBackupModel(t, seed)
				m.hasExtendedSteps = hasExtendedSteps
				if seed%2 == 0 {
					m.archiveLocation = t.TempDir()
				}
				m.startCluster()
				m.writeKeys()
				m.runSteps()
			})
		}
	}
}

func (m *backupModel) runSteps() {
	type modelStep struct {
		name   string
		weight int
		run    func()
	}
	steps := []modelStep{
		{"write", 6, m.writeKeys}, {"back up", 4, m.backUp}, {"damage the backup", 5, m.damageBackup},
		{"interrupt a backup", 1, m.interruptBackup}, {"run concurrent backups", 1, m.runConcurrentBackups},
		{"lose a disk", 1, m.loseDisk}, {"replace a member", 1, m.replaceMember}, {"force a rejoin", 1, m.forceRejoin},
		{"check the archive", 2, m.checkArchive}, {"damage the archive", 1, m.damageArchive},
		{"restore", 2, m.restoreCluster}, {"restore the archive", 1, m.restoreArchive}, {"recover", 2, m.recoverCluster},
	}
	if m.hasExtendedSteps {
		steps = append(steps, modelStep{"restore twice", 1, m.restoreTwice}, modelStep{"restore after each step of a backup", 2, m.restoreDuringBackup})
	}
	var choices []int
	for index, step := range steps {
		choices = append(choices, slices.Repeat([]int{index}, step.weight)...)
	}
	for range modelStepCount {
		step := steps[choices[m.random.IntN(len(choices))]]
		m.t.Logf("%s, after version %d", step.name, m.history.getLastVersion())
		m.ctx = newContext(m.t)
		step.run()
		m.readDeclarations()
	}
	m.backUp()
}

func (m *backupModel) startCluster(createCommand ...string) {
	options := localcluster.Options{NodeCount: 3, ChunkSizeBytes: 8 << 10, SnapshotInterval: []uint64{4, 10, 150}[m.random.IntN(3)], CreateCommand: createCommand}
	if m.archiveLocation != "" {
		options.Archive = config.ArchiveOptions{Location: m.archiveLocation, LocalRetention: "0", SnapshotEvery: "2s"}
	}
	m.cluster = startCluster(m.ctx, m.t, options)
}

func (m *backupModel) writeKeys() {
	connection := connectToCluster(m.t, m.cluster.GetClientOptions())
	defer connection.Close()
	for range 1 + m.random.IntN(150) {
		write := client.Write{Key: fmt.Sprintf("container/%d", m.random.IntN(200)), Delete: m.random.IntN(8) == 0}
		if !write.Delete {
			write.Value = fmt.Appendf(nil, "%0*d", m.random.IntN(300), m.random.Uint64())
		}
		result, err := connection.Commit(m.ctx, client.Transaction{Writes: []client.Write{write}})
		require.NoError(m.t, err)
		m.history, m.issuedTerms = append(m.history, modelWrite{write, result.TransactionID}), append(m.issuedTerms, result.TransactionID.Term)
	}
}

// tryCommand returns the standard output, or an error with the diagnostics.
func (m *backupModel) tryCommand(ctx context.Context, arguments ...string) ([]byte, error) {
	var diagnostics strings.Builder
	command := exec.CommandContext(ctx, binaryPath, arguments...)
	command.Stderr, command.Env = &diagnostics, append(os.Environ(), "TMPDIR="+m.t.TempDir())
	output, err := command.Output()
	m.t.Logf("%v: %v: %.500s%s", arguments, err, output, diagnostics.String())
	if command.ProcessState.ExitCode() > 1 {
		m.t.Errorf("%v has exit status %d", arguments, command.ProcessState.ExitCode())
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %s", err, diagnostics.String())
	}
	return output, nil
}

func (m *backupModel) getLedgerDirectory() string {
	return filepath.Join(m.location, m.loadGenesis().LedgerID)
}

func (m *backupModel) tryDryRun(arguments ...string) (restore.NewLedger, error) {
	return m.tryExactDryRun(m.addConsentFlag(arguments)...)
}

func (m *backupModel) tryExactDryRun(arguments ...string) (kept restore.NewLedger, _ error) {
	output, err := m.tryCommand(m.ctx, listDryRunArguments(m.t, m.cluster, append(slices.Clone(arguments), "--json")...)...)
	if err == nil {
		require.NoError(m.t, json.Unmarshal(output, &kept))
	}
	return kept, err
}

func (m *backupModel) selectBackupArguments() []string {
	arguments := listBackupArguments(m.cluster, m.location, "--trust", m.cluster.TrustPath)
	for _, option := range []string{"--skip-history", "--keep-snapshots=2"} {
		if m.random.IntN(3) == 0 {
			arguments = append(arguments, option)
		}
	}
	if m.isArchiveDamaged {
		arguments = append(arguments, "--timeout=2s")
	}
	return arguments
}

func (m *backupModel) requireRestorable(expected modelHistory, arguments ...string) {
	kept, err := m.tryDryRun(append([]string{"restore", m.location}, arguments...)...)
	require.NoError(m.t, err)
	require.GreaterOrEqual(m.t, kept.Parent.TransactionID.Version, expected.getLastVersion())
	require.True(m.t, m.matchesState(expected, kept.Parent))
}

// tryLastBackup requires that a restore either fails, or gives a state of the history that includes the last backup.
func (m *backupModel) tryLastBackup() error {
	kept, err := m.tryDryRun("restore", m.location)
	if err == nil {
		require.GreaterOrEqual(m.t, kept.Parent.TransactionID.Version, m.backedUp.getLastVersion())
		require.True(m.t, m.matchesState(m.history, kept.Parent))
	}
	return err
}

func (m *backupModel) backUp() {
	arguments := m.selectBackupArguments()
	if _, err := m.tryCommand(m.ctx, arguments...); err != nil {
		require.True(m.t, m.isArchiveDamaged, "the cluster has every record, but: %v", err)
		m.location, m.backedUp = m.t.TempDir(), nil
		return
	}
	if m.backedUp = slices.Clone(m.history); !slices.Contains(arguments, "--skip-history") {
		require.Empty(m.t, m.listDamagedChunkEnds(m.history.getLastVersion()), "a full backup left damaged chunks")
	}
	m.requireRestorable(m.history)
	if !slices.Contains(arguments, "--skip-history") {
		runCommand(m.ctx, m.t, "audit", "verify", "--archive", m.location, "--trust", m.cluster.TrustPath)
		if version, isRestorable := m.selectVersion(); isRestorable {
			m.requireRestorable(m.history.selectThrough(version), "--to", fmt.Sprint(version))
		}
	}
}

// selectVersion returns a random version, and whether a backup with its history can restore it without any snapshot.
func (m *backupModel) selectVersion() (ledger.Version, bool) {
	genesis := m.loadGenesis()
	version := m.history[m.random.IntN(len(m.history))].id.Version
	return version, genesis.GetFirstAvailableVersion() == 1 && version > genesis.GetID().Version
}

// damageBackup requires that a restore fails or is right, and that the next backup repairs the location.
func (m *backupModel) damageBackup() {
	if m.backedUp == nil {
		m.backUp()
		return
	}
	// Once the record of the last run is lost too, nothing shows that the newest records are missing.
	paths := slices.DeleteFunc(listFiles(m.t, m.getLedgerDirectory()), func(path string) bool {
		return strings.Contains(path, "/runs/") || strings.Contains(path, "/damaged/")
	})
	m.recordIntactChunks(paths)
	m.damageFiles(paths, 1+m.random.IntN(4))
	_ = m.tryLastBackup()
	if m.random.IntN(2) == 0 {
		m.writeKeys()
	}
	m.backUp()
}

func (m *backupModel) loadGenesis() *ledger.Genesis {
	genesis, err := config.LoadGenesis(m.cluster.GetConfigDirectory())
	require.NoError(m.t, err)
	return genesis
}

// damageFiles selects a directory first, so that the rare kinds of files are damaged too.
func (m *backupModel) damageFiles(paths []string, count int) {
	var directories []string
	for _, path := range paths {
		directories = append(directories, filepath.Dir(path))
	}
	directories = slices.Compact(slices.Sorted(slices.Values(directories)))
	for range min(count, len(paths)) {
		directory := directories[m.random.IntN(len(directories))]
		siblings := slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return filepath.Dir(path) != directory })
		path, kind := siblings[m.random.IntN(len(siblings))], damageKinds[m.random.IntN(len(damageKinds))]
		m.t.Logf("%s %s", kind, path)
		damageFile(m.t, kind, path, siblings[m.random.IntN(len(siblings))], m.random.Float64())
	}
}

func (m *backupModel) interruptBackup() {
	ctx, cancel := context.WithTimeout(m.ctx, time.Duration(20+m.random.IntN(600))*time.Millisecond)
	defer cancel()
	_, _ = m.tryCommand(ctx, append(m.selectBackupArguments(), "--rate=128KiB")...)
	if m.backedUp != nil {
		require.NoError(m.t, m.tryLastBackup())
	} else {
		m.requireNoPartialParent()
	}
}

func (m *backupModel) runConcurrentBackups() {
	before := slices.Clone(m.history)
	failures := make([]error, 3)
	var commands sync.WaitGroup
	for index := range failures {
		arguments := m.selectBackupArguments()
		commands.Go(func() { _, failures[index] = m.tryCommand(m.ctx, arguments...) })
		m.writeKeys()
	}
	commands.Wait()
	if !m.isArchiveDamaged {
		require.Equal(m.t, make([]error, len(failures)), failures)
		m.backedUp = before
		require.NoError(m.t, m.tryLastBackup())
	}
}

func (m *backupModel) waitUntilConverged() {
	_, err := m.cluster.WaitUntilConverged(m.ctx)
	require.NoError(m.t, err)
}

func (m *backupModel) loseDisk() {
	index := m.random.IntN(len(m.cluster.Nodes))
	forEachNode(m.t, m.cluster.Nodes[index:index+1], (*localcluster.Node).Kill, (*localcluster.Node).WipeDisk, (*localcluster.Node).Start)
	m.waitUntilConverged()
}

func (m *backupModel) replaceMember() {
	replaced := m.cluster.Nodes[0]
	added, err := m.cluster.AddMember(m.ctx, replaced.ID)
	require.NoError(m.t, err)
	require.NoError(m.t, added.Start())
	waitUntil(m.ctx, m.t, "the member is replaced", func() bool {
		status, err := added.GetStatus(m.ctx)
		return err == nil && status.Ready && len(status.Members) == 3 && status.Members[0].ID != replaced.ID
	})
	require.NoError(m.t, m.cluster.DiscardNode(replaced))
	m.waitUntilConverged()
}

// forceRejoin loses writes that the backup and the archive may have, and then commits others at their versions.
func (m *backupModel) forceRejoin() {
	m.waitUntilConverged()
	kept, nodes := slices.Clone(m.history), m.cluster.Nodes
	forEachNode(m.t, nodes[:2], (*localcluster.Node).Kill, (*localcluster.Node).SaveDisk, (*localcluster.Node).Start)
	m.writeKeys()
	if m.random.IntN(3) > 0 {
		m.backUp()
	}
	forEachNode(m.t, nodes, (*localcluster.Node).Kill, (*localcluster.Node).ClearRuntimeDirectory)
	forEachNode(m.t, nodes[:2], (*localcluster.Node).RestoreDisk, (*localcluster.Node).Start)
	for _, node := range nodes[:2] {
		waitUntilRecovering(m.ctx, m.t, node, "waiting for nodes")
	}
	for _, node := range nodes[:2] {
		runCommand(m.ctx, m.t, "force-rejoin", "--data-dir", node.DataDirectory, "--accept-data-loss")
	}
	m.waitUntilConverged()
	forEachNode(m.t, nodes[2:], (*localcluster.Node).WipeDisk, (*localcluster.Node).Start)
	m.history, m.isArchiveDamaged = kept, m.archiveLocation != ""
	m.writeKeys()
	m.waitUntilConverged()
	if len(m.backedUp) > len(kept) {
		before := readTree(m.t, m.location)
		_, err := m.tryCommand(m.ctx, m.selectBackupArguments()...)
		require.ErrorContains(m.t, err, "another history")
		require.Equal(m.t, before, readTree(m.t, m.location))
		m.requireRestorable(m.backedUp)
		m.location, m.backedUp = m.t.TempDir(), nil
	}
	m.checkArchive()
}

// checkArchive waits, because uploads and alarms both follow their cause.
func (m *backupModel) checkArchive() {
	if m.archiveLocation == "" {
		return
	}
	waitUntil(m.ctx, m.t, "the archive has an alarm, or restores every write", func() bool {
		for _, node := range m.cluster.Nodes {
			if status := getStatus(m.ctx, m.t, node).Archive; m.isFirstSnapshotPending(status.Alarms) {
				return false
			} else if status.AlarmCount > 0 {
				require.True(m.t, m.isArchiveDamaged, "false alarm: %v", status.Alarms)
				return true
			} else if status.PrunedVersion > 0 {
				m.t.Logf("node %d has pruned through version %d", node.ID, status.PrunedVersion)
			}
		}
		kept, err := m.tryDryRun("restore", m.archiveLocation)
		isRight := err == nil && m.matchesState(m.history, kept.Parent)
		require.True(m.t, err != nil || isRight || m.isArchiveDamaged, "the archive restores a wrong state")
		if isRight && kept.Parent.TransactionID.Version >= m.history.getLastVersion() {
			return true
		}
		time.Sleep(time.Second)
		return false
	})
}

// damageArchive deletes an object. Other damage waits for the next scrub.
func (m *backupModel) damageArchive() {
	if m.archiveLocation == "" {
		return
	}
	if paths := listFiles(m.t, filepath.Join(m.archiveLocation, m.loadGenesis().LedgerID)); len(paths) > 0 {
		path := paths[m.random.IntN(len(paths))]
		m.t.Logf("delete %s", path)
		m.isArchiveDamaged = true
		require.NoError(m.t, os.RemoveAll(path))
	}
	m.checkArchive()
}

func (m *backupModel) restoreCluster() {
	if m.backUp(); m.backedUp == nil {
		return
	}
	command := []string{"restore", m.location}
	version, _ := m.selectVersion()
	if _, err := m.tryDryRun("restore", m.location, "--to", fmt.Sprint(version)); err == nil && m.random.IntN(2) == 0 {
		command, m.history = append(command, "--to", fmt.Sprint(version)), m.history.selectThrough(version)
	}
	if m.hasExtendedSteps && m.random.IntN(4) == 0 {
		command = append(command, "--skip-history")
	}
	m.replaceCluster(command)
}

func (m *backupModel) restoreArchive() {
	if m.checkArchive(); m.archiveLocation != "" && !m.isArchiveDamaged {
		m.replaceCluster([]string{"restore", m.archiveLocation})
	}
}

// recoverCluster damages the files of two survivors, but the ledger of only one.
func (m *backupModel) recoverCluster() {
	if m.isArchiveDamaged {
		return
	}
	m.waitUntilConverged()
	forEachNode(m.t, m.cluster.Nodes, (*localcluster.Node).Kill)
	order := m.random.Perm(len(m.cluster.Nodes))
	first, second := m.cluster.Nodes[order[0]], m.cluster.Nodes[order[1]]
	isTorn := hasTornLog(m.t, first) || hasTornLog(m.t, second)
	intactLog := readLogFiles(m.t, first)
	m.damageFiles(listFiles(m.t, first.DataDirectory), m.random.IntN(6))
	command := append([]string{"recover"}, slices.Sorted(slices.Values([]string{first.DataDirectory, second.DataDirectory}))...)
	if m.loadGenesis().GetFirstAvailableVersion() == 1 {
		m.damageFiles(listFiles(m.t, second.GetSnapshotDirectory()), m.random.IntN(3))
	} else {
		// Without the first records, only a store is sure to have the state.
		command = append(command, "--accept-unsigned-state")
	}
	command = m.addArchiveFlags(command)
	// One intact log of three cannot show that it has the lost end of another. replaceCluster still requires every write.
	if isTorn {
		_, err := m.tryExactDryRun(command...)
		require.ErrorContains(m.t, err, "may have had later entries")
		command = append(command, "--accept-loss")
	} else {
		command = m.addLossFlag(command, first, intactLog.predictRefusal(readLogFiles(m.t, first)))
	}
	m.replaceCluster(command)
}

func (m *backupModel) replaceCluster(command []string) {
	forEachNode(m.t, m.cluster.Nodes, (*localcluster.Node).Kill)
	m.startCluster(append(m.addConsentFlag(command), "--trust", m.cluster.TrustPath)...)
	firstTerm := m.loadGenesis().Parent.FirstTerm
	for _, term := range m.issuedTerms {
		require.True(m.t, term < firstTerm || term > firstTerm+10_000, "the new ledger, with first_term=%d, may issue an ID of term %d again", firstTerm, term)
	}
	m.requireNoPartialParent()
	m.backedUp, m.isArchiveDamaged = nil, false
	actual := map[string]modelWrite{}
	for item, err := range connectToCluster(m.t, m.cluster.GetClientOptions()).ScanAll(m.ctx, client.ScanOptions{}) {
		require.NoError(m.t, err)
		actual[item.Key] = modelWrite{client.Write{Key: item.Key, Value: item.Value}, item.TransactionID}
	}
	require.Equal(m.t, m.history.computeState(), actual)
}
